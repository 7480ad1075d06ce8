# Differences from JAX and TensorFlow on special values

- **Found by** a model, while it mended the neighbouring bugs. There are no scripts.
- **Showed as** other values, with no warning. Also, `bad_indices_policy="IGNORE"` failed the run on a bad index.
- **Cause.** Imports are composed of Loomsplit's own operations, which meet special values in another order than the frameworks' kernels.
- **Tests.** Those of `zeta`, remainders, `Round` and bad indices in `tests/frameworks/test_jax_and_tensorflow_corners.py`, and `test_tensorflow_orders_nan_and_zeros`.

| Mended | Fix |
| --- | --- |
| `polygamma` and `zeta` at infinities | Each framework has its own poles, and `polygamma` goes by that `zeta` |
| `polygamma` of a high even order at -0.5 was 3% off | The two terms that cancel are subtracted first |
| `zeta` and `polygamma` of huge orders or arguments, or below about -7, had SciPy's values and not the framework's | They stop their series where the framework does, in the operands' dtype. So JAX's `zeta(2, -20.25)` is now -0.048 here too, though the sum is 19.69 (`test_zeta_and_polygamma_stop_and_overflow_where_the_framework_does`) |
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
| `zeta` and `polygamma` where terms cancel or leave the dtype's range | On a grid of 700 extreme points, for both functions and precisions, JAX differs at 20 of 2,800, where it differed at 553. Most are subnormal terms, which it flushes, or rounding in terms that cancel. A few are NaN against infinity, such as `zeta(100, -9.4)` in `float32`. TensorFlow differs at 51, where it differed at 387. Its own `jit_compile` differs from its kernels at 545 |

JAX has no one answer for such factorisations, since it calls whichever LAPACK SciPy was built with. Two builds were compared on the tests' matrices:

| | Reference LAPACK 3.11 | OpenBLAS 0.3.34 | The import |
| --- | --- | --- | --- |
| `spotrf` of `[[1, 0], [0, nan]]` | Reports a failure, for which JAX gives NaN throughout | Reports none, and keeps the 1 | NaN throughout |
| `sgetrf` of `[[1, 2, 3], [nan, 1, 1], [2, inf, 5]]` | The first row is `[2, inf, 5]` | It is `[1, 2, 3]` | The reference's factors |

So matching the one would part from the other. The same holds for `softmax`, which goes by a setting of TensorFlow's, and for the zeros, which go by the processor's vectors.

TensorFlow has no one answer even within a process. Its kernels were compared with its own `jit_compile`:

| | The import differs from the kernel | `jit_compile` differs from the kernel there | The import equals `jit_compile` there |
| --- | --- | --- | --- |
| `float32` `softmax` of `[inf, 1, 2]` | Yes | Yes | Yes |
| `cholesky` of 57 matrices, 54 of them with a NaN or an infinity | 15 to 21, from one run to the next | All | All |
| `inv` and `solve` of those | 9, for which the kernel fails | All | 8 |
| `det` and `triangular_solve` of those | None | | |

Where `cholesky` fails, the kernel also leaves whatever was in memory above the diagonal: 30 calls gave several results for 31 of those matrices.
