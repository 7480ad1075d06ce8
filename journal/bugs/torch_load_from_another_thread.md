# Another thread's `load_state_dict` was lost during a submission

- **Symptom.** It returned, and the model kept its old weights.
- **Cause.** The export had swapped the model's tensors for fakes, which took the load. Afterwards the importer also undid every change to a module, whoever had made it.
- **Fix.** PyTorch [exports a copy of the tree](../rehearsing.md#other-threads). Once another thread has changed a module, only fakes are taken out of it.
- **Test.** `test_another_threads_load_is_kept` and the two after it, in `tests/frameworks/test_torch_loading.py`.
