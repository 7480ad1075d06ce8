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

- `jax_list_argument_wraps`: the first fix traced a list as one weak array, so `uint8 + jnp.asarray(list)` wrapped. It is strong again. The `[c, c]` case of `test_a_weak_argument_stays_weak` became `(c, c)`.
- `jax_weak_example_narrows_strong_input`: a weak example narrowed a run's strong input. Such an import is now also traced as strong. If any dtype differs, the graph marks its weak inputs, and Python refuses strong ones. That costs one more tracing.

That fix had a regression of its own, which an independent tester (a model) showed with `jax_weak_example_traces_three_times`. The third tracing was kept, so a function that draws its constants got later ones than under `jax.jit`.
Now the first is kept, and the second is only compared with it (`test_a_weak_example_gets_the_constants_that_are_drawn_first`). If the second fails in any way, the inputs are marked as weak.

## Lists, files and the second call

A model listed these while it mended the above. Their tests are the last four in that file.

| Showed as | Fix | Cost |
| --- | --- | --- |
| `uint8 + c[0]` was an `int32`, for a list `c` | If the first trace indexes and has a dtype to which a weak element would give way, the function is traced with a real list. That trace is kept if it computes more or less in that dtype | One more tracing there, with a slice for each element |
| A file's `int32` was narrowed to a weak example | Where weakness decides a dtype, the graph has the input `NAME.__weakly_typed__`, which only Python adds | Such a graph takes no files |
| Every weak example called the function twice | It is called again only if the first trace has a dtype to which the example would give way | None |

After a second call that is discarded, `generators.py` puts back all of Python's and NumPy's generators, which it finds through the garbage collector (`test_a_second_call_leaves_generators_alone_unless_threads_may_share_them`). That takes about 30 ms.

**Still open:** the second call advances any other state, such as a counter or a global key, and generators too beside another thread (`test_a_weak_example_beside_a_narrow_array_calls_the_function_twice`, expected to fail), and a list's trace has the later draws.
A jaxpr doesn't tell promotion from `astype`, so marking without a second call would refuse runs that are right. Tracing with a real list first would break programs that use it as an array, as the docs allow.
With a weak `float32` `x` and a `float16` `y`, `x * y` and `x.astype("float16") * y` have the same jaxpr, but only the first changes with a strong `x`.
Reading the conversions' tracebacks was tried, and failed: that of `x * y` showed no promotion, and `jnp.ones(2, jnp.result_type(x, y)) * y` relies on the weakness with no conversion at all.
A thread that shares a generator would draw the same numbers twice if that were put back.
Rewinding them before a list's trace was considered and not built: a part that `jit` has cached draws nothing the second time, so the rest would get that part's numbers.
