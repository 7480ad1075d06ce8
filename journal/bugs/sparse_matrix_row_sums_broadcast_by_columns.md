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
- **Rows, axes and `roll`.** `ravel()`, `flatten()` and `reshape(-1)` dropped the mark, where SciPy gives a row. Subscripts, axes, `roll`, `diag` and norms went by the vector.
  The user's calls of methods and of NumPy's functions now pass through `as_numpy_calls`, which refuses those and keeps the mark. `np.ravel` gives a vector, as in NumPy, and the manual now names that.
  Marking alone would refuse Jacobi's iteration with `d = A.sum(1).ravel()`, at a later `x[0]`. But SciPy raises at its `A @ x`, so there is no value to differ from: after such a use, the trace takes rows as vectors.
  Of 12,980 chains of a sum and two operations, 2,416 differed from SciPy 1.17 in their elements, and none does now. The tests are in `test_what_an_np_matrix_would_change_is_refused` and `test_rows_are_vectors_where_scipy_has_no_value`.
- **Their cost.** `np.diag(A.sum(1).ravel())` and `np.argsort(A.sum(1))` gave what their author probably meant, but not SciPy's value, and need `np.ravel`. So does `np.where(row, ...) * D`, although NumPy's `where` gives a plain 2-D array.
- An independent tester (a model) found `k @ k.T`, `A.sum(0)[0]` and `np.broadcast_to` at the same time, with `matrix_sums_outer_product_and_first_row`. The same rules refuse them.

## Reshapes, joins and products

An independent tester (a model) found these with `gaps_in_the_new_checks`, `valid_scipy_turns_row_checks_off` and `newly_refused_programs`.

| Showed as | Cause | Fix |
| --- | --- | --- |
| `A.sum(0).reshape(1, -1) * X` went element by element | Results with two axes lost the mark | They keep it, as do products. `*` and `**` are refused only where SciPy's shapes fit, so `s.reshape(-1, 1) * X` still scales rows |
| `np.concatenate([row, row])[-1]` was an element, and `np.tile` of a column was refused | Sums were joined as vectors | They are joined with SciPy's axes |
| A step that SciPy allows made rows pass for vectors | `np.where` kept the matrix's mark, and an index of 0 counted as an error | `where` gives a row or column of the plain class. An index that may pick the only row is refused, and a run checks an array of them |

- **Tests.** More cases in `test_what_an_np_matrix_would_change_is_refused` and the two after it, and `test_a_run_fails_if_computed_indices_pick_a_whole_row`.
- **Cost.** `A.sum(0)[i]` with a computed `i` needs `np.ravel`. A program that joined sums as vectors gets SciPy's shape.
- **Measured.** Of 15,266 random chains of up to three steps, 516 differed from SciPy 1.17 before, and 23 do now.

## One element, and new axes

SciPy keeps `A.sum(1)[0]`, `x @ A.sum(1)` and `A.sum(1).max(0)` as 1×1 matrices, so a vector that one scales becomes a row. Here they were scalars, and `(x / A.sum(1)[0]).max(0)` had another value.

- **Fix.** Such a scalar keeps the mark, and passes it on as SciPy does. It doesn't where SciPy has no value, as in `x * s[0]`, nor to a sparse matrix's entries, an update or a random draw.
- **Tests.** The last cases of `test_what_an_np_matrix_would_change_is_refused` and of the next test, and `test_one_of_the_sums_is_a_scalar_where_scipy_has_no_value`.
- **Measured.** Of 11,575 random chains of up to three steps without `None` or `expand_dims`, 206 differed from SciPy 1.17 before, and 24 do now. Of those, 21 stack elements, and three roll or reshape one. Three that happened to be right are now refused.
- **Cost.** `(x / s[0])[0]` needs `np.ravel(s)`. A loop that sums such elements is traced twice.

**Still open** (`test_a_new_axis_gives_a_matrixs_sums_two_axes_for_three`): `None` and `np.expand_dims` give three axes in SciPy, and two here.

| Way | Why it failed |
| --- | --- |
| Refusing `expand_dims`, and a `None` that turns a row into a column or the reverse | It was built. It refused about 1,900 chains that differed, but also 2,286 that had SciPy's elements and 1,341 for which SciPy has no value. Such programs include `s[:, None] - s[None, :]`, and `X / s.ravel()[:, None]` for an `X` that isn't square. Over 600 still differed |
| Giving SciPy's three axes | `X / s[:, None]` is how programs scale rows, and SciPy raises there. NumPy also drops such a matrix's short axes at its next operation, which turns a column into a row, and NumPy 2.4 corrupted its heap on some of these chains |
