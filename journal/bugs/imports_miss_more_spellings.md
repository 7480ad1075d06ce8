# Imports missed more caches, schedules and spellings of `log1p`

An independent tester (a model) found all three. Each gave a wrong value with no error.

## Caches: `torch_more_caches_hide_passed_weights`

- **Symptom.** A passed weight was ignored behind a cache that is an integer, a list or a NumPy array, or that a child holds of its parent's weight. So was one that the program also reads.
- **Cause.** The import guessed a cache's weights from where it lies, and knew only tensors and floats.
- **Fix.** `refills.py` empties whatever a method may have filled, calls the model on fake tensors, and follows which weights go into the new values. Those must then keep their values. It tries `None`, then removal, then turning the flags and sizes beside the cache. An `lru_cache` is bypassed, since clearing it would change the model for good. Where Python asks for data, as in `int(t)`, it gets ones.
- **Test.** `test_only_the_weight_that_a_cache_of_any_kind_comes_from_is_held` and the next, in `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** Up to three more calls at the import of a model with a filled cache. A weight behind one can't be passed as an upload, even if it is also read.

Guarding every unread weight would refuse another checkpoint's unused head beside a rotary table, and still miss a weight that is read.

**Still open:** a value that no call fills again. It is a constant like any other, which `functional_call` keeps too. `test_torch_known_issues.py` has a case.

## Schedules: `probe_state`

- **Symptom.** A schedule in an iterator, or in a list that rotates, wasn't refused if its first values were equal.
- **Cause.** The late call made unusable only those values that the call before had changed.
- **Fix.** So it does with every iterator, since nothing shows whether one has advanced. Any other place in which it leaves an unusable value is added, and all of a sequence in which one moves, until no more are found. Sets, and arrays of up to 16 MiB, are watched too, and deques and dicts that grow count as logs.
- **Test.** New cases of `test_state_is_refused_whatever_and_wherever_it_is` and the next, in `test_torch_kept_values.py`.
- **Cost.** Three more exports for a model that reaches an iterator, and one for each round, up to 16.

Making all of a changed list unusable would refuse a count that lies beside a setting.

## Logarithms: `tensorflow_log1p_misses_cast_one`

- **Symptom.** `log(one + x)` and `exp(x) - one` saturated if `one` was a cast, as did `log(1 + x + x * x)`.
- **Cause.** TensorFlow first folds constants and gathers them in sums. The import looked only for a literal.
- **Fix.** `sums.py` keeps each sum's terms, also across calls. When the program is traced, constants are known: if they add up to 1, the rest goes to `log1p`.
- **Test.** New cases of `test_what_tensorflows_optimiser_keeps_from_saturating`.
- **Cost.** None at run time.

The first fix also followed sums through reshapes and neutral operands, and took `1 / s` for `s`. So `log(1 / (1 + exp(-x)))` had the wrong sign, as another independent tester (a model) found with `tensorflow_log_sigmoid_has_the_wrong_sign`. Now only sums are followed.

**Still open:** a reshape or a product with 1 between the sum and the logarithm, which has a test in `test_jax_and_tensorflow_known_issues.py`. And in `log(1 + (x - y))` TensorFlow moves the 1 inwards and loses the tiny terms, while the import keeps them. Failing the run wherever the two values differ would fail any `log(1 + x + y)` near zero.

## Regressions of these fixes

Another independent tester (a model) found four within an hour. `test_torch_kept_values.py` and `test_torch_substitutions.py` have their cases.

| Script | Symptom | Fix |
| --- | --- | --- |
| `import_repeats_a_models_one_time_setup` | The refill ran a setup such as `self.freqs /= 2` again, on the real tensor, and changed the model for good. | It gets copies of real tensors, arrays, sets and generators. It is left out if the code names a way to write files. NumPy's global generator may still advance. |
| `one_time_check_freezes_a_weight` | A weight that the setup only checks or notes couldn't be passed. | A truth value is no source, nor is a number that no call reads. That costs two more exports. |
| `iterators_without_state_are_refused` | `repeat`, a `cycle` that each call goes round, and a generator that only takes messages were refused. | The first two are compared by one whole round, and `send` passes through. |
| `disguised_type_is_not_type` | `type[X]` failed, and `type(cls)` wasn't `type`. | [`type` is replaced](torch_code_detects_the_export.md) only if the code does nothing but call it. |
