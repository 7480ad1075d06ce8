# State that a PyTorch model kept between calls was lost

- **Found by** an independent tester (a model), with `torch_reassigned_buffer_is_not_refused`.
- **Symptom.** With `self.state = f(self.state)`, `self.n += 1` or a cache that wasn't returned, every step started from the first state. `np.random` in `forward` was frozen.
- **Cause.** An export undoes assignments to modules, and reports only writes in place.
- **Fix.** If a call changes anything, the import compares a first call with a second ([exporting-again.md](../exporting-again.md)). A new leaf in an argument must be returned.
- **Test.** `test_state_that_a_run_would_not_keep_is_refused` and the three after it, in `tests/frameworks/test_torch_changes.py`; `test_a_cache_that_grows_must_be_returned`.
- **Cost.** Two more exports for a model that stores something: an `nn.LSTM` imports in 1.7 s, not 0.6 s. A module's growing list is refused even if no result reads it.
