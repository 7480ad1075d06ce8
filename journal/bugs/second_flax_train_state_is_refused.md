# A second Flax `TrainState` failed the static check

- **Found by** an independent tester (a model), with `second_flax_train_state_is_refused`. It is a regression of [comparing static parts by value](jax_static_function_change_unnoticed.md).
- **Symptom.** The state for another seed failed the run, though its model was equal.
- **Cause.** `apply_fn` is a bound method, so the module counts by what `pickle` saves, and that has its serial number.
- **Fix.** Flax's serial numbers count for nothing.
- **Test.** `test_the_serial_number_of_a_flax_module_does_not_count`, in `tests/frameworks/test_equinox_statics.py`. It uses a stand-in; the tester's script passes with Flax 0.12.6.
- **Not chosen.** Counting only a dataclass's compared fields would miss a setting that `__post_init__` stores.
