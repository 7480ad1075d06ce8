# One eager call had all later runs refused

- **Found by** an independent tester (a model), with `torch_eager_call_makes_runs_fail`.
- **Symptom.** Once a rotary table was cached, the model counted as changed.
- **Cause.** The import computes the table, and the next export holds it as a constant.
- **Fix.** If two exports differ, PyTorch computes all that needs only constants and buffers in both, and they are compared again.
- **Test.** `test_caches_and_notes_are_no_state` and the two after it, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** Three more conversions for such a submission, and a graph keeps its exported program. A cache that is computed from parameters still counts as a change.

Emptying the cache for the export would overlook one that is stale or was edited.
