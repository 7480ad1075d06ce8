# A run that dropped a Python number got the example's

- **Found by** an independent tester (a model), with `torch_dropped_number_keeps_its_example`.
- **Symptom.** `top_k=None`, or a shorter tuple, ran with the example's numbers.
- **Cause.** Those give no input, and numbers were filled in like weights.
- **Fix.** A number is filled in only if the run doesn't name its argument.
- **Test.** `test_a_number_that_a_run_drops_is_not_filled_in`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** None.
