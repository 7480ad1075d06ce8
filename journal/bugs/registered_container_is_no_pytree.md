# `from_jax` ignored the registration of a mapping, list or tuple

- **Found by** an independent tester (a model), with `registered_container_is_no_pytree`.
- **Symptom.** A registered `dict` subclass reached the function as a plain dict, so `ravel_pytree` gave its leaves in another order. A `list` subclass lost its static attribute, and the class's default was computed.
  Flax's `FrozenDict` lost its methods, and JAX's own `OptimizerState` was refused.
- **Cause.** `is_pytree` was false for all that an ordinary nest can be, except a dataclass with fewer parts than fields.
- **Fix.** Every registered class goes by its registration. Only a named tuple or dataclass whose fields are all data stays an ordinary nest, which keeps its class.
- **Test.** `tests/frameworks/test_jax_registered_containers.py`.
- **Cost.** Such an argument has the input `NAME.__static__`, and its leaves have JAX's paths for names. A plain dict can no longer stand for it in a run.
- **Incomplete at first.** Another tester (a model) found that two results whose paths are spelled alike, as `a.b`, moved the later ones to other keys. Script: registered_mapping_loses_a_result.py.
  `TreeData` kept one of the two, and now refuses them. Test: `test_results_whose_paths_are_spelled_alike_are_refused`.
