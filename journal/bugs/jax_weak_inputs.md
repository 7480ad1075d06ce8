# JAX's weak arguments became strong, and Python's floats turned x64 on

- **Found by** an independent tester (a model), with `jax_weak_input_loses_its_weakness` and `float64_input_changes_jax_random`.
- **Symptom.** `uint8 + jnp.asarray(100)` gave an `int32`. With a list of Python floats as an argument, `jax.random.normal` drew other numbers than in JAX.
- **Cause.** The examples for tracing dropped `weak_type`, and a list counted as a `float64` array.
- **Fix.** Both are traced as weak, and a list of Python's numbers leaves JAX's mode alone.
- **Test.** `test_a_weak_argument_stays_weak` and the two after it, in `tests/frameworks/test_jax_types.py`.
- **Cost.** With x64 off, such a list is computed in `float32`, as in JAX.
- **Left as documented.** A `float64` array turns x64 on, so the second script's case "an array" still differs from JAX with x64 off. The test that replaces it requires JAX's values with x64 on.
