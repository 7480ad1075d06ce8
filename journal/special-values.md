# Imports on NaN and infinities

An import must give its framework's value, or an error. Factorisations, `softmax` and `zeta` were known not to. To find the rest, `tests/frameworks/test_*_special_values.py` run the imported arithmetic in six dtypes, on every choice of special operands and on arrays with a few of them. Rows are long enough to meet both a kernel's vectors and its remainder.

| Differed | Cause |
| --- | --- |
| Cholesky, LU, QR, `eigh`, reflections, tridiagonal solves, TensorFlow's solves | Pivots and early exits of LAPACK and Eigen |
| FFTs | The order of the butterflies |
| Complex functions, quotients and sums of products: about 20 in JAX and 45 in TensorFlow | C's rules for infinities, which TensorFlow's scalar code follows and its vector code doesn't |
| Convolutions with padding | XLA's `float64` code skips it, and its `float32` code multiplies by zero |
| `float16` products with an infinity | The order decides whether the rest underflows first |
| TensorFlow's `softmax`, and casts to wide integers | Vectors against the remainder |
| `approx_max_k` of several infinities | Its sort is stable only for short rows |

Real elementwise functions, sums, maxima, scatters and matrix products all agreed, so they have no check.
Triangular solves did too, until the test ran on another processor: some of OpenBLAS's `float32` kernels give NaN where others give an infinity.
So `from_jax` now doubts a solution that is neither finite nor all NaN. The second case is what follows a failed Cholesky, and programs test for it.
At first that also held for finite operands, which failed programs that guard a singular solve with `isfinite` or `det`. Those are common, so there the choice between NaN and an infinity is a stated limit.

## Options

- **Copy each kernel.** Impossible where the answer depends on an element's place or on the processor. It was done where there is one answer: complex `abs`, a complex factor of 1, four signs of zero, and `zeta` whose first term is subnormal.
- **Fail on any operand that isn't finite.** That would end every masked `softmax` and guarded quotient.
- **A table of doubts for each framework.** Chosen. `top_k` already had a check that waits to see whether a selection discards the row, and that now serves all (`_foreign/doubts.py`). An overwritten element counts as discarded, since spectral solvers divide by zero and then set that mode. Sums of products check their result, which is smaller than their matrix.

The check doesn't wait beyond a loop's iteration, or for a selection that the doubtful value itself decides. So a solver that factorises NaN and then rejects the step now fails.

An independent test wrote 31 ordinary programs that meet such values. Release 0.3.0 got all right, and the first table failed 14. Three cases in it have one answer after all, and are no longer doubted: a Cholesky whose first pivot is NaN, a `softmax` of a wholly masked row, and `exp` of minus infinity plus a phase.
Six programs still fail. Three factorise NaN by LU, whose pivots differ even if every element is NaN. The others take a `nanmean` of spectra, mask `approx_max_k` by its own values, and overflow a complex product in TensorFlow. Passing those needs marks that tell "surely NaN" from "doubtful", which weren't built.

In a loop of little else, on one core of a busy machine, the best of three runs in ms:

| | 0.3.0 | With checks |
| --- | --- | --- |
| Split-step FFT | 140 | 146 |
| Complex quotient | 65 | 77 |
| `cumprod` | 467 | 500 |
| `prod` | 9 | 45 |
| TensorFlow's `softmax` | 15 | 17 |
| TensorFlow's complex product | 18 | 54 |

## NumPy's `dot` by one element

`np.dot([nan, 1], 0.0)` is `[0, 0]`: NumPy gives such a product to BLAS' `axpy`, which returns at once for a factor of zero. `inner`, `tensordot`, pandas' `@` and the `*` of `np.matrix` all call it.
With `float16`, three axes or `np.matmul` it is NaN, as NumPy's manual says. Copying that would hide a NaN by an accident of BLAS, so the run fails instead (`_operations/scaling.py`). A constant that isn't zero needs no check.

## `zeta` and `polygamma`

Of 100,000 random pairs, with orders up to 400 and arguments from 1e-17 to 1e17 of both signs, 0.3% to 7% differed, by function, dtype and framework. Most in TensorFlow's `float64` were our own loss of digits just below zero. The rest had terms that cancel, or that the framework flushes.
Now none of 400,000 differs by over 2e-4 in `float32` or 1e-10 in `float64`, and 14% to 24% of those extreme pairs fail.
The first rule failed whenever a term underflowed, up to 41%, though the answer is then simply 0.

## PyTorch

NaN, infinities and zeros were put into each float operand of two samples of every operation that imports: 9,000 cases, in which about 40 operations differed.
A number stood against NaN in FFTs, `cdist`, padded and transposed convolutions, `grid_sample`, `embedding_bag`'s maximum and `multi_margin_loss`, and PyTorch raised in `quantile` and `binary_cross_entropy`. Those now fail the run, without waiting for a selection.
Linear resizing in one and three dimensions got the rule of two, since PyTorch's spelling spread NaN along an axis that keeps its size. `searchsorted` takes PyTorch's steps, and so agrees on unsorted rows.
The rest differ in NaN against an infinity, as PyTorch does with itself: its `gelu` of infinity is NaN in a vector, and infinity alone. A check would add a pass to every activation and norm, so that is listed as a known issue.

## `ls.linalg` and `interp`

Matrices of 1 to 20 rows with up to two special entries were compared with NumPy on the reference LAPACK, OpenBLAS and MKL. Real solves, triangular solves, Cholesky and norms never gave another number than theirs.
The libraries disagree on complex solves (`[[inf]]` gives 0 or NaN), on LU's pivots after a NaN, and on which parts of a QR stay finite. Those results are now NaN throughout. Failing the run instead would end a Newton's method that rejects such a step.
A rank has no NaN, so `matrix_rank` fails. So does `interp` with NaN in `xp`, since NumPy starts each search where the last one ended.
