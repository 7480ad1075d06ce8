# Imports ranked NaN and zeros otherwise than their frameworks

- **Found by** an independent tester (a model), with `imports_rank_nan_and_zeros_otherwise`. `tensor_scatter_nd_max` had no script.
- **Symptom.** Other indices from `argmax`, `argmin` and `top_k`, the other zero from `maximum`, and a number for NaN from `zeta`.
- **Cause.** The rules used Loomsplit's own order.
- **Fix.** Each rule has its framework's order. Comparing every elementwise operation, reduction and scatter on a grid of special values found more: JAX's `clamp`, `cummax`, scatters and pools' gradients, and TensorFlow's `ClipByValue` and `UnsortedSegmentMax`.
- **Refused.** `top_k` of a row with both NaN and numbers fails the run. TensorFlow's result there depends on `k` and the dtype. JAX's depends on the NaN's sign, which processors choose differently and Loomsplit doesn't keep.
- **No rule to match.** Between two zeros, TensorFlow's `Maximum` gives the second in full vectors and the first in the remainder. The import gives the first.
- **Other differences on that grid** are in [remaining_differences_of_imports.md](remaining_differences_of_imports.md).
- **Test.** The first four in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** A few more fused operations for JAX's `max` and `min`, and a second scatter for its `.at[].max` and `.min` of floats.
- **Regression.** An independent tester (a model) found with `jax_top_k_fails_on_a_discarded_nan` that a row failed the run though `where`, or `cond` under `vmap`, discarded it. The first fix moved the check to such a selection only if it took the results directly.
  Now `_foreign/ranks.py` carries marks through elementwise operations, reshaping, reductions and JAX's gathers, in both importers, and checks them where a value leaves those (`test_a_row_with_nan_may_be_discarded_after_further_operations`).
  That about doubles those operations, only where a selection follows. After any other, such as a product of matrices, the run still fails, as the docs say.
- **Its regression.** An independent tester (a model) found with `top_k_then_softmax_is_refused` that the import was refused if two marked values of different shapes met, as in a softmax. Marks are now broadcast before they are added (the last two cases of that test).
