# An import left tensors without data in the user's caches

- **Found by** an independent tester (a model), with `torch_import_leaves_fake_tensors`.
- **Symptom.** After an import, a function with an `lru_cache` gave a `FakeTensor` in PyTorch. A module's dicts were also replaced by copies.
- **Cause.** An export calls the function on fake tensors, and restores only modules' old attributes, from copies.
- **Fix.** `_from_torch/state.py` restores the modules, and takes fake tensors out of whatever the function's variables reach. A second export would fail on them.
- **Test.** `test_caches_and_notes_are_no_state` and `test_an_import_leaves_a_modules_containers_its_own`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** Such an `lru_cache` is emptied.

**Still open:** a cache that no variable leads to. Runs that depend on the model are then refused.
