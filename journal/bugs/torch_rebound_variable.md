# A graph ran the old function after a variable had dropped a layer

- **Found by** an independent tester (a model), with `torch_rebound_variable_runs_as_before`.
- **Symptom.** After `norm = None` or `layers = layers[:2]`, runs gave the old values.
- **Cause.** A variable got its former value back whenever it reached fewer of the imported modules.
- **Fix.** Only one that is deleted does, or one with the same class, code and layout that reaches a new module. Any other change shows in the export.
- **Test.** `test_a_variable_that_changes_in_another_way_is_refused`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** After `model = None`, a function's graph must be given its weights.
