# An infinity times a zero that SciPy stores (partly open)

- **Found by** a model, while it mended the neighbouring bugs. There are no scripts.
- **Showed as** the product of `A.tocsr()`, where SciPy's own has NaN: an infinity or NaN met a DIA matrix's zeros, or COO repeats of two signs that the traced matrix lacked. `A.power(-1)` left out the infinities of those zeros.
- **Cause.** Every matrix became compressed rows on its way in, without those entries.
- **Fix.** A traced DIA matrix already has room for its zeros. If the program never compresses it, the graph notes `with_zeros`, and a run's DIA matrix keeps them. So does a closed-over one in a product. SciPy 1.10 compresses first if `x` has columns, so the release is probed. A negative power of such a matrix is refused.
- **Tests.** The last two in `tests/python/test_sparse_formats.py`, run with SciPy 1.10 and 1.17.
- **Cost.** Products also multiply those zeros, as SciPy's do. A Poisson matrix of 90,000 rows gave the bits of 0.2.0 in plain steps and in `cg`, with `jacobi` and with `ilu`.

## An infinity in an input

A product with an input, outside loops and branches, is noted in the graph. If that input isn't finite and the run's matrix is COO or DIA, Python has SciPy multiply both the matrix and its packed form, and refuses the run if only one gives NaN somewhere.
The tests are `test_an_inputs_infinity_that_meets_what_a_matrix_loses_is_refused` and the two after it. It costs one pass over such an input.

An independent tester (a model) found with `infinity_check_has_gaps` that uploads passed, as did a NaN that only the graph gives: SciPy 1.17 skips a COO matrix's stored zeros if the factor has columns (`test_a_stored_zero_gives_nan_only_where_scipys_does`).
An upload or a run's output is now downloaded for the check, in each case of a sweep, but only if the matrix has entries that could matter.

Refusing whenever any input isn't finite would also catch `A @ (2 * x)`. But it would stop an upper bound of `np.inf`, and data whose NaN are masked first, beside any stencil from `diags`. Those are right, and the second test keeps them.

## Still open

For a factor that the program computes, and for scaling. The tests are in `tests/known_issues/test_numpy_and_scipy.py`, expected to fail.
The command line doesn't check even an input. That could be added to `src/arrays/inputs.cpp`, and wasn't tried.

A check in the graph can't be exact: such a matrix and its `tocsr()` give a run the same bytes, and SciPy gives NaN for only one of them.
A check that every sparse product's factor is finite was tried. It passed both known-issue tests, but failed 40 of the 56 other tests of infinities and NaN in sparse products and solvers, among them those in which a solver reports a NaN.

| Case | Why no fix fits |
| --- | --- |
| The traced matrix had no such zeros or repeats | The graph's shapes have no room for them, and whether `x` will hold an infinity isn't known at submission. So the matrix could only be refused, also in all the runs that are finite and right. Room in every graph would be a fourth input, which callers who send the three documented ones lack |
| The program also uses `tocsr`, a sum, `ilu`, `ssor` or the entries, carries the matrix in a loop, or scales a closed-over one by a traced value | SciPy then has two matrices, with and without the zeros, and the graph has one pattern. Keeping the zeros in it would make `A.tocsr() @ x` and `ilu` differ instead |

Failing on every `x` that isn't finite would stop loops that meet a NaN and then retry with a shorter step, on the ordinary stencils that `diags` makes. They are right today.
