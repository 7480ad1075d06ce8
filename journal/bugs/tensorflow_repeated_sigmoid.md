# A sigmoid that was spelled twice changed `argmax`

- **Found by** an independent tester (a model), with `tensorflow_repeated_sigmoid_changes_argmax`.
- **Symptom.** The index was neither the graph's nor eager TensorFlow's.
- **Cause.** Grappler merges equal nodes before it counts uses. [The first fix](tensorflow_optimiser_rewrites.md) didn't.
- **Fix.** An operation is skipped only if no other could be merged with it, and kept if it surely has another use. Otherwise the run fails where the two readings differ. That covers all of Grappler's monotonic operations, also across calls.
- **Test.** `test_what_tensorflows_optimiser_keeps_from_saturating` and the one after it, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** A second `argmax` for the check. With two separate `log(softmax(x))`, an underflow fails the run.
- **The script is wrong in part,** as a reader (a model) who hadn't written the fix agreed. It exits 2, since its three uncounted cases must give values, where the manual promises the framework's value or an error. The tests of `test_jax_and_tensorflow_corners.py` demand the value for the counted case, and that error for the others' kinds.
- That reader also saw that equal nodes were merged only one level deep. [That is mended](tensorflow_log1p_rewrite_is_half_of_grapplers.md).
