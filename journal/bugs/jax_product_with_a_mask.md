# A product with a mask let NaN through

- **Found by** an independent tester (a model), with `jax_boolean_mask_lets_nan_through`.
- **Symptom.** `p * log(p) * (p > 0)` was NaN where JAX gives 0.
- **Cause.** XLA turns a product with a converted bool into a selection.
- **Fix.** So does the import, where XLA was seen to: not for a broadcast mask, in `bfloat16`, or across a loop's edge.
- **Test.** `test_a_product_with_a_mask_selects_where_jaxs_does`, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** None.

JAX itself has two answers for `x * mask.astype(float)` and for a constant mask, eagerly and under `jit`. The import [follows `jit`, or fails](jax_masks_under_xla.md).
