# Rewrites that were followed by half, or not at all

Scripts: tensorflow_log1p_rewrite_is_half_of_grapplers, masks_and_saturation_slip_past_the_doubts.

- **Found by** an independent tester (a model).
- **Showed as** an error of up to 50% in `log(u) / (u - 1)` with `u = 1 + x`. Also, `argmax(squeeze(sigmoid(x)))`, `exp(x) - 1` and JAX's `x.at[:].multiply(mask)` silently differed from the optimised program.
- **Cause.** [The import made `log1p(x)`](tensorflow_optimiser_rewrites.md) as Grappler does, but Grappler also folds `(1 + x) - 1`. The doubts didn't pass through operations that Grappler drops, or know that XLA makes a product of a whole scatter.
- **Fix.** A sum that gets a further constant stays as written, which is eager TensorFlow's value. Folding that constant too would have needed all of Grappler's orders. Doubts pass through any rearranging operation that turns out to change nothing, so real slices and transposes raise none. `exp(x) - 1` is `expm1`. A whole `scatter_mul` with a mask is doubted.
  Equal nodes are now recognised twelve levels deep, which ends [the needless failure](tensorflow_repeated_sigmoid.md) of `sigmoid(x + 1)` spelled twice.
- **Tests.** New cases of the optimiser's and the masks' tests in `test_jax_and_tensorflow_corners.py`.
- **Cost.** A comparison where an operation after a saturating one keeps the shape. Beside such a sum, `log(1 + x)` loses a tiny `x`, as it does eagerly.
- **A regression,** found by another tester (a model) with tensorflow_expm1_rewrite_goes_too_far: Grappler folds constants first. So nothing that is constant is rewritten now, computed constants count as offsets, and `exp(x) - 1` has the sums' guard.
  Arrays of ones count as 1 too, if their shape is known and adds nothing (tensorflow_expm1_misses_arrays_of_ones).
