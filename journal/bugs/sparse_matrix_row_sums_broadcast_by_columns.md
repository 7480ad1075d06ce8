# A `csr_matrix`'s row sums scaled its columns

- **Found by** an independent tester (a model). Script: `sparse_matrix_row_sums_broadcast_by_columns.py`.
- **How it showed.** `A.multiply(1 / A.sum(axis=1))` scaled the columns, so a PageRank succeeded with other ranks. `(A + X) * X` went element by element.
- **Cause.** SciPy's matrix classes give an `np.matrix` there, and its array classes a plain array. The class was forgotten.
- **Fix.** Such a result remembers, through elementwise operations, what it would be in SciPy (`_matrix_class.py`). A use that an `np.matrix` would change is refused, with the spelling for each meaning.
- **Test.** The last two tests of `tests/python/test_sparse_protocols.py`.
- **Cost.** Programs that meant the plain array in those uses need `ravel()`, `np.multiply` or a `csr_array`.
- **Not chosen.** Returning a column would silently turn `x / A.sum(1)` into a square in programs that work today.
- **Later fix.** Loop states, branch results and the user's subscripts lost the mark, and now keep it (`test_a_column_stays_one_through_loops_branches_and_subscripts`). The solvers drop it on the way in.
- **Beside a vector.** `x / A.sum(1)` stayed a vector, where SciPy gives a square, and is now refused too. Products, solves and updates still take the sums as a vector, and what SciPy keeps a column stays one (`takes_columns`).
  Programs that meant the vector need `ravel()`. The manual of 0.2.0 promised SciPy's values, and no example had this form.
- **`transpose()`.** An independent tester (a model) found that only `.T` turned a row into a column, so `A.sum(0).transpose() + D` went by columns. The rule is now in `transpose` itself (`test_what_an_np_matrix_would_change_is_refused`).
  Another found the same for `swapaxes`, `moveaxis` and a row times a matrix, with `matrix_row_forgets_its_direction`; they are in that test too.
- **Still open:** `ravel().T`. The manual gives `ravel()` as the way to a plain vector, so marking it would refuse programs that follow it (`test_a_matrixs_ravelled_sums_have_no_transpose`, expected to fail).
