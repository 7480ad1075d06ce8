# Imports ranked NaN and zeros otherwise than their frameworks

- **Found by** an independent tester (a model), with `imports_rank_nan_and_zeros_otherwise`. `tensor_scatter_nd_max` had no script.
- **Symptom.** Other indices from `argmax`, `argmin` and `top_k`, the other zero from `maximum`, and a number for NaN from `zeta`.
- **Cause.** The rules used Loomsplit's own order.
- **Fix.** Each rule has its framework's order. Comparing every elementwise operation, reduction and scatter on a grid of special values found more: JAX's `clamp`, `cummax`, scatters and pools' gradients, and TensorFlow's `ClipByValue` and `UnsortedSegmentMax`.
- **Refused.** `top_k` of a row with both NaN and numbers fails the run. TensorFlow's result there depends on `k` and the dtype. JAX's depends on the NaN's sign, which processors choose differently and Loomsplit doesn't keep.
- **No rule to match.** Between two zeros, TensorFlow's `Maximum` gives the second in full vectors and the first in the remainder. The import gives the first.
- **Still different on that grid.** Which elements are NaN in a factorisation or TensorFlow's softmax of values that aren't finite; `polygamma` and `zeta` at infinite or huge arguments; TensorFlow's raw `Round` of integers, which gives 0; and its signs of some zeros.
- **Test.** The first four in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** A few more fused operations for JAX's `max` and `min`, and a second scatter for its `.at[].max` and `.min` of floats.
- **Regression.** An independent tester (a model) found with `jax_top_k_fails_on_a_discarded_nan` that a row failed the run though `where`, or `cond` under `vmap`, discarded it. `_from_jax/ranks.py` moves the check to those selections if the results go nowhere else (`test_nan_needs_no_rank_in_a_row_that_is_discarded`). With other operations in between, and in TensorFlow, the run still fails.
