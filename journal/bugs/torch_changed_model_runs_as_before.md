# A PyTorch model that had changed ran as before

- **Found by** an independent tester (a model), with `torch_changed_layer_runs_as_before` and `torch_replaced_tensor_in_container_stays_old`.
- **Symptom.** After `eval()`, a new hook, a changed global or a new tensor in a dict, a run gave the old program's value.
- **Cause.** The graph compared a list of things that might have changed.
- **Fix.** A run that depends on the model exports it again, and compares programs: see [exporting-again.md](../exporting-again.md).
- **Test.** `test_another_program_is_refused` and `test_random_changes_are_followed_or_refused`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** One import for each such submission, from 0.2 s to 5 s in the models measured. None if it passes all the weights.
