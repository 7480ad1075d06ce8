# JAX's settings inside a function were ignored

- **Found by** an independent tester (a model), with `jax_threefry_setting_inside_function_is_ignored` and `jax_x64_block_convolves_in_float32`.
- **Symptom.** Other random numbers under `with jax.threefry_partitionable(...)`, and a convolution in `float32` under `with jax.enable_x64()`.
- **Cause.** Rules were chosen, and definitions traced, under the process's settings.
- **Fix.** `settings_of` restores each equation's own: the generator's from its context, and x64 from its dtypes.
- **Test.** `test_the_generators_setting_inside_the_function_counts` and `test_x64_may_be_on_for_a_few_lines` in `tests/frameworks/`.
- **Cost.** None.
