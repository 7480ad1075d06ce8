# TensorFlow's checks were dropped, and a growing array kept its size

- **Found by** an independent tester (a model), with `tensorflow_check_numerics_is_dropped` and `tensorflow_growing_array_keeps_first_size`. The singular matrix had no script.
- **Symptom.** Runs succeeded where TensorFlow raises for `check_numerics`, or for a singular matrix in a batch with a NaN. `size()` of a `TensorArray` that had grown was its first size.
- **Cause.** Only `Assert` counted as an effect. `resize_if_index_out_of_bounds` was ignored, and the failing write was pruned. Singularity was judged from the whole batch's result.
- **Fix.** `CheckNumerics` is an effect. A write that may resize checks its index, so an array that never grows still works. Each solve has one more column, of zeros, which only a zero pivot makes NaN; that also lets a solution overflow, as TensorFlow does.
- **Audit.** Every attribute of every supported operation was listed. The others that are ignored either change no value, or only turn a failure here into a value there (`bad_indices_policy`, `incompatible_shape_error`).
- **Test.** `test_a_check_of_numbers_runs_though_nothing_reads_it` and the three after it, in `tests/frameworks/test_jax_and_tensorflow_corners.py`.
- **Cost.** One more right side in each solve.
