# A submission replaced recorded activations with fake tensors

- **Found by** an independent tester (a model), with `torch_submission_overwrites_recorded_tensors`.
- **Symptom.** A global dict that a hook wrote to lost its data.
- **Cause.** The search for state followed a bound method's object, but not its function.
- **Fix.** It follows both.
- **Test.** `test_a_run_leaves_what_a_method_has_recorded`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** None.
