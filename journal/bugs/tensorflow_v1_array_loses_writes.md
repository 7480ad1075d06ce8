# An old-style `TensorArray` lost writes

- **Found by** an independent tester (a model), with `tensorflow_v1_array_loses_writes`.
- **Symptom.** Writes that only control edges ordered were missing from a later read.
- **Cause.** The array is one mutable object in TensorFlow, and its flow here.
- **Fix.** `flows.py` refuses a read that depends on a write which its flow hasn't passed, and a write that starts from the same flow in each iteration.
- **Test.** `test_a_tensor_array_that_is_changed_in_place_is_refused` in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Such a read is refused even if it takes another row than the one written.
