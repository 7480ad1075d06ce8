# JAX's weak arguments became strong, and Python's floats turned x64 on

- **Found by** an independent tester (a model), with `jax_weak_input_loses_its_weakness` and `float64_input_changes_jax_random`.
- **Symptom.** `uint8 + jnp.asarray(100)` gave an `int32`. With a list of Python floats as an argument, `jax.random.normal` drew other numbers than in JAX.
- **Cause.** The examples for tracing dropped `weak_type`, and a list counted as a `float64` array.
- **Fix.** A weak example is traced as weak. A list of Python's numbers is the array that `jnp.asarray` makes of it, and leaves JAX's mode alone.
- **Test.** `test_a_weak_argument_stays_weak` and the two after it, in `tests/frameworks/test_jax_types.py`.
- **Cost.** With x64 off, such a list is computed in `float32`, as in JAX.
- **Left as documented.** A `float64` array turns x64 on, so the second script's case "an array" still differs from JAX with x64 off. The test that replaces it requires JAX's values with x64 on.

## Regressions

An independent tester (a model) found two, both tested in that file.

- `jax_list_argument_wraps`: the first fix traced a list as one weak array, so `uint8 + jnp.asarray(list)` wrapped. It is strong again. So its elements are too, unlike in JAX; a tuple's are weak. The `[c, c]` case of `test_a_weak_argument_stays_weak` became `(c, c)`.
- `jax_weak_example_narrows_strong_input`: a weak example narrowed a run's strong input. Such an import is now also traced as strong. If any dtype differs, the graph marks its weak inputs, and Python refuses strong ones. That costs one more tracing, and files and HTTP aren't checked.

That fix had a regression of its own, which an independent tester (a model) showed with `jax_weak_example_traces_three_times`. The third tracing was kept, so a function that draws its constants got later ones than under `jax.jit`.
Now the first is kept, and the second is only compared with it (`test_a_weak_example_gets_the_constants_that_are_drawn_first`). If the second fails in any way, the inputs are marked as weak.

**Still open:** the second call advances the function's generators, which a later import sees (`test_a_weak_example_calls_the_function_twice`, expected to fail). Not chosen: marking every weak example without a second call would refuse runs that are right.
