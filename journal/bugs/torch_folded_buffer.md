# A buffer's value hid a changed model

- **Found by** an independent tester (a model), with `torch_change_hides_behind_a_folded_buffer`.
- **Symptom.** The old program ran with the run's own buffer.
- **Cause.** The comparison for filled caches folded all buffers, also those that the run replaces.
- **Fix.** It folds only those that the run leaves out.
- **Test.** `test_a_buffer_that_the_run_replaces_hides_no_change`, in `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** A run that passes a buffer, and leaves other weights out, is refused once a cache has been filled from that buffer.
