# tqdm's thread was taken for a model's state

- **Symptom.** An import that lasted over 10 s exported five times, once any progress bar had been made. No value was wrong.
- **Cause.** The search for state reached tqdm's monitor, a thread that notes the time by itself.
- **Fix.** [A tool's own thread isn't searched](../import-time.md#exporting-once).
- **Test.** `test_an_import_exports_once_beside_tqdms_thread_and_its_weights_need_none` in `tests/frameworks/test_torch_changes.py`.
