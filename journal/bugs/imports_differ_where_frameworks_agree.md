# Imports differed on infinities and zeros where the framework has one answer

They were listed as values on which a framework disagrees with itself. [A survey](../open-values.md) showed that these weren't.

| Differed | Cause | Fix |
| --- | --- | --- |
| The mean of `var_mean` and `std_mean` was infinite, not NaN | PyTorch's running mean is NaN once an element follows an infinity | The same rule |
| `std` of `float32` numbers near 1e-25 was 0, and near 1e20 infinite | PyTorch keeps the squares in `float64` | The same, also for `var` |
| Linear resizing kept an infinity on an axis that keeps its size | The kernel adds zero times the element | NaN there |
| `grid_sample` gave NaN for a number | Its spelling reads the first pixel for any place outside, and multiplies by zero | The run fails if that pixel isn't finite and the grid reaches an edge. Failing for any grid refused masked images that had worked. |
| Batch, group and instance norms with an infinite weight | Kernels fold the mean into the bias | The run fails |
| The mean that `native_layer_norm` and `native_group_norm` give | It goes by the infinity's place in a vector | The run fails, unless only a gradient uses it |
| The sign of zero in PyTorch's `relu`, `clamp`, `fmax`, `fmin`, `remainder` and `cumsum`, and TensorFlow's `relu` of halves | The order of operands, and the first term | The framework's |
| JAX's singular `tridiagonal_solve` gave infinities or numbers | JAX fills the result with NaN when LAPACK reports a zero pivot | The same |

- **Tests.** `test_torch_special_values.py` and `test_jax_and_tensorflow_open_values.py`, in `tests/frameworks/`.
- **Cost.** A check of a norm's weights and of a grid, and one more elementwise operation in a few rules. Variances of `float32` take `float64` arithmetic.
