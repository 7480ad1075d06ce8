# Differences from JAX and TensorFlow on special values

- **Found by** a model, while it mended the neighbouring bugs. There are no scripts.
- **Showed as** other values, with no warning. Also, `bad_indices_policy="IGNORE"` failed the run on a bad index.
- **Cause.** Imports are composed of Loomsplit's own operations, which meet special values in another order than the frameworks' kernels.
- **Tests.** The last four in `tests/frameworks/test_jax_and_tensorflow_corners.py`, and `test_tensorflow_orders_nan_and_zeros`.

| Mended | Fix |
| --- | --- |
| `polygamma` and `zeta` at infinities | Each framework has its own poles, and `polygamma` goes by that `zeta` |
| `polygamma` of a high even order at -0.5 was 3% off | The two terms that cancel are subtracted first |
| `UnsortedSegmentMax` gave the least number for `-inf` after a NaN | A NaN lifts that floor |
| `RsqrtGrad` overflowed | It multiplies in TensorFlow's order, which may change the last bit |
| A zero from `FloorMod` had the divisor's sign | It has the dividend's |
| The raw `Round` of integers, where TensorFlow gives 0 | It is refused. `tf.round` never makes it |
| `bad_indices_policy="IGNORE"` | `GatherNd` gives zeros, and scatters write to a spare row, which costs a copy |

## Still open

Each was compared on a grid of special values, and no rule was found to match. The tests are in `test_jax_and_tensorflow_known_issues.py`, expected to fail.

| Differs | Why it was left |
| --- | --- |
| Factorisations of matrices that aren't finite | The result is whatever LAPACK's loops leave: `eigvalsh` of `[[nan, 1], [0, 0]]` gives two finite numbers. Failing the run would break programs that discard the NaN of a failed `cholesky`. On 18 symmetric matrices with a NaN or an infinity, `cholesky` differed from JAX's for 5, `lu`, `qr`, `inv` and `solve` for 2 each, and `eigvalsh`, `svd` and `det` for none. Neither result was ever all finite where they differed |
| TensorFlow's `float32` `softmax` of `[inf, 1, 2]` | With oneDNN it gives `[nan, 0, 0]`. Without, and in `float16` and `float64`, it gives three NaN, as the import does |
| Zeros from TensorFlow's `Maximum`, `Minimum` and `Xlogy`, and overflow in `SigmoidGrad` | They depend on whether an element falls in a full vector |
| `zeta` and `polygamma` of huge orders or arguments, or below about -10 | The frameworks' intermediate values overflow, underflow or cancel, or their series stop early. JAX's `zeta(1e10, 1)` is NaN, and the import's is 1. JAX's `zeta(2, -20.25)` is -0.048, and SciPy's, the import's and TensorFlow's in `float64` are 19.69. On a grid of 224 points in both precisions, the import had SciPy's value wherever it differed, but for orders of 1e10 or more and for terms that cancel at -1000.5. Matching would turn right values into wrong ones |

JAX has no one answer for such factorisations, since it calls whichever LAPACK SciPy was built with. Two builds were compared on the tests' matrices:

| | Reference LAPACK 3.11 | OpenBLAS 0.3.34 | The import |
| --- | --- | --- | --- |
| `spotrf` of `[[1, 0], [0, nan]]` | Reports a failure, for which JAX gives NaN throughout | Reports none, and keeps the 1 | NaN throughout |
| `sgetrf` of `[[1, 2, 3], [nan, 1, 1], [2, inf, 5]]` | The first row is `[2, inf, 5]` | It is `[1, 2, 3]` | The reference's factors |

So matching the one would part from the other. The same holds for `softmax`, which goes by a setting of TensorFlow's, and for the zeros, which go by the processor's vectors.
