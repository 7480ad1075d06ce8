# `float32` least squares dropped a column, and long columns drifted

- **Found by** an independent tester (a model). Scripts: `lstsq_float32_drops_a_column.py`, the `norm(A, 2)` of `long_float32_sums_drift.py`, and `pinv` and `det` in `small_differences_from_numpy.py`.
- **How it showed.** A line through 100,000 `float32` points lost its intercept. `norm(A, 2)` of 30 million ones was 25% off. A batch's `rcond` went to the wrong axis. `det` was 7% off.
- **Cause.** Singular values were cut at `float32`'s `eps` times the rows. The kernels add in index order, in the matrix's dtype. `det` trusted a product that had passed through subnormal numbers.
- **Fix.** `qr`, `eigh`, `svd`, `lstsq` and `pinv` work in `float64`, as NumPy's do, and cut where NumPy's do. They also drop a value that rounding alone could have made, judged by the columns that it is made of.
  `rcond` gets its axis. `det` uses logarithms once the running product leaves the normal range.
- **Test.** `tests/python/test_linalg_scales.py`.
- **Cost.** For `float32`, these take twice the memory and their last bits change, as do those of `float32` `gmres` and `lobpcg`. Saved graphs keep their bits, and the fault, until they are traced again.
- **Not chosen.** NumPy's cut alone would keep the noise of a rank-deficient `float32` matrix, and give huge answers where they were right before.
- **Further find.** An independent tester (a model) showed with `float32_lstsq_drops_light_rows` that one heavy row made every column large, so the light rows were dropped. The entries' rounding is now bounded by `eps |u|' |A| |v|`, for one more product (`test_a_heavy_row_leaves_the_light_ones_their_rank`).
  A quadratic fit over five years lost a rank too. A matrix of whole numbers under `1 / eps` now counts as exact (`test_whole_numbers_have_no_rounding_to_drop`).
- **Regression.** An independent tester (a model) showed with `float32_pinv_inverts_rounding` that one `eps` for each entry is too little after centring, so noise was inverted. Each entry now has `max(m, n)` of them, at most 64, and the cut still never exceeds SciPy's (`test_centring_gives_dependent_columns_no_rank`).
  Data that were centred from a mean of hundreds of times their spread can still need `rcond`.
  The bound also refused a matrix with no columns (`test_an_empty_matrix_has_an_empty_pseudoinverse`).
- **Large fractions.** Those 64 `eps` of each entry still dropped a column of a fit over times, temperatures or coordinates, and of polynomials from degree 8. Subtracting a mean leaves a column near zero, and its noise far below the other singular values.
  So the 64 `eps` are now of the column's range, and count only after a gap of 100. Otherwise each entry has half its last bit, and a constant or whole column none (`test_a_column_that_one_rounding_cant_explain_is_kept`).
  In a seeded comparison of up to 48 matrices of each kind, every such fit now has NumPy's rank, where 14 kinds had lost some. Three matrices with dependent columns now get NumPy's answer, and no longer the truncated one.
  The deviation from the column's mean was tried in place of its range, and inverted the noise of a tenth more Gram matrices. What one rounding of the entries could have made is still dropped, as by JAX.
