# A run kept a cache that loading would have emptied

- **Symptom.** With other weights, a run used the old cache, where PyTorch's `load_state_dict` runs the model's hook and computes a new one.
- **Cause.** A run passes weights, and runs no hook.
- **Fix.** If the model's own code for loading can reach it, and it holds a constant of the program or a value that this code names, all weights must keep their values. Holding them for every hook would refuse models that only rename old keys.
- **Test.** `test_a_run_cannot_change_weights_whose_loading_renews_a_value`, in `tests/frameworks/test_torch_loading.py`.
- **Cost.** Such a model takes no other or uploaded weights, unless it is imported with its caches empty.
