# An old-style `TensorArray` lost writes

- **Found by** an independent tester (a model), with `tensorflow_v1_array_loses_writes`.
- **Symptom.** Writes that only control edges ordered were missing from a later read.
- **Cause.** The array is one mutable object in TensorFlow, and its flow here.
- **Fix.** `flows.py` refuses a read that depends on a write which its flow hasn't passed, and a write that starts from the same flow in each iteration.
- **Test.** `test_a_tensor_array_that_is_changed_in_place_is_refused` in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** Such a read is refused even if it takes another row than the one written.

## Further finds

An independent tester (a model) found these. The tests are that one and `test_a_tensor_array_that_is_read_through_its_writes_is_imported`.

- `tensorflow_v1_array_still_loses_writes`: a loop read through the outer name what it wrote through its state, or an inner loop started from the outer name. Flows are now followed through inner loops, and both are refused.
- `tensorflow_v1_chained_array_is_refused`, and its earlier form `tensorflow_v1_scratch_array_is_refused` (regressions): writes to an array that the loop makes no longer pass the loop's back edge, and a read of the row that was just written is always allowed.
- `tensorflow_v1_reads_of_the_start_are_refused` (regression): a loop's read, by the outer name, of a row from before the loop was refused. A read is now allowed if any write of its flow has the same index tensor or an equal constant, since TensorFlow writes a row only once. A row that `unstack` or `scatter` wrote is still refused there.
