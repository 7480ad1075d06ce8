# Five right programs that fixes made fail (partly open)

- **Found by** an independent tester (a model). Script: newly_refused_programs.py. Each was right at 1197a87, and each fails loudly.
- **Mended.** A sparse product's note held two inputs' names, and passed 256 bytes. It now holds a digest of the factor's. Test: `test_a_product_takes_inputs_with_long_names`.
- **Mended.** `np.tile` of a `csr_matrix`'s row sums [has SciPy's value](sparse_matrix_row_sums_broadcast_by_columns.md#reshapes-joins-and-products).
- **Mended.** A sweep takes [part of an `OrderedDict`](traced_containers_lose_their_meaning.md), and `from_jax` a registered list of modules.
- **Open,** with no fix tried. The fixes that brought these stay, since what they mended was silent.
  - A static class counts with its constructor's globals (`test_a_static_class_that_is_never_called_fails_the_run_once_its_globals_change`).
