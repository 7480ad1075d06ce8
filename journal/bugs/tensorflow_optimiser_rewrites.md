# `argmax(sigmoid(x))` gave another class than TensorFlow's graph

- **Found by** an independent tester (a model), with `tensorflow_argmax_of_sigmoid_differs`.
- **Symptom.** Large logits tied, `log(softmax(x))` was -inf, and `log(1 + x)` lost a tiny `x`.
- **Cause.** Grappler rewrites these before a graph runs. The suite's sessions have it switched off.
- **Fix.** The import makes those three rewrites.
- **Test.** `test_what_tensorflows_optimiser_keeps_from_saturating`, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Eager TensorFlow saturates, and so now differs.

Grappler also drops `floor`, `relu` and `sign` before `argmax`, which changes the meaning. There, and across function calls, [the run fails if it matters](tensorflow_repeated_sigmoid.md).
