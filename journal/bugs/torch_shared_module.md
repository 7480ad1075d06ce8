# A module with two names never ran, or ran wrongly

- **Found by** an independent tester (a model), with `torch_shared_module_never_runs` and `torch_shared_module_changes_control_flow`.
- **Symptom.** Every run was refused as changed. From a file, `layer is not self.layers[-1]` was always true.
- **Cause.** The export puts a new proxy around such a model's modules at each look.
- **Fix.** The proxies are switched off. They only serve to name nodes.
- **Test.** `test_a_module_with_two_names_is_itself`, in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** None.
