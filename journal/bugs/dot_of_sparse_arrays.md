# `np.dot` of two sparse arrays wasn't NumPy's

- **Found by** an independent tester (a model), with no script.
- **Showed as** the matrix product, where NumPy calls `*`, which for `csr_array` is elementwise.
- **Cause.** `__array_function__` ignored the class.
- **Fix.** It is refused, since either value would surprise someone. Two `csr_matrix` keep their product.
- **Test.** `test_dot_of_sparse_arrays_is_not_taken_for_their_product`.
- **Cost.** Such programs must write `A @ B`.
