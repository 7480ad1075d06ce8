# Imports missed more caches, schedules and spellings of `log1p`

An independent tester (a model) found all three. Each gave a wrong value with no error.

## Caches: `torch_more_caches_hide_passed_weights`

- **Symptom.** A passed weight was ignored behind a cache that is an integer, a list or a NumPy array, or that a child holds of its parent's weight. So was one that the program also reads.
- **Cause.** The import guessed a cache's weights from where it lies, and knew only tensors and floats.
- **Fix.** A cache is any constant, number or array that the call's own code may store, with numbers only from code that takes a tensor's data, also under an `lru_cache` (`memoized_number_hides_a_passed_weight`). If one is filled, the unread weights within its module, and those that this code names, must keep their values.
- **Test.** `test_a_cache_of_any_kind_holds_the_unread_weight_that_the_call_names`, in `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** A parameter that only an untaken branch names is held too, beside a filled cache, or beside a number like `self.n = int(x.shape[0])`, which looks like one (`unused_weight_is_refused_beside_any_cache`). The error says to leave it out.

Guarding every unread weight would refuse another checkpoint's unused head beside a rotary table.

**An attempt that failed.** The import emptied the caches, called the model on fake tensors, and followed which weights went into the new values. That was exact, also for weights that are read. But it ran the model's one-time setup again. Another independent tester (a model) showed that `self.freqs /= 2` then changed the model for good (`import_repeats_a_models_one_time_setup`), and that a weight which the setup only checks was held (`one_time_check_freezes_a_weight`). Copies of tensors and arrays mended both scripts, but a setup can write anywhere, as to a file (`import_overwrites_a_models_cache_file`), or wait for ever, so the attempt was undone.

**Still open:** a weight that is also read, or one of a layer outside the cache's module. `test_torch_known_issues.py` has both.

## Schedules: `probe_state`

- **Symptom.** A schedule in an iterator, or in a list that rotates, wasn't refused if its first values were equal.
- **Cause.** The late call made unusable only those values that the call before had changed.
- **Fix.** So it does with every iterator, since nothing shows whether one has advanced. Any other place in which it leaves an unusable value is added, and all of a sequence in which one moves, until no more are found. Sets, and arrays of up to 16 MiB, are watched too, and deques and dicts that grow count as logs.
- **Test.** New cases of `test_state_is_refused_whatever_and_wherever_it_is` and the next, in `test_torch_kept_values.py`.
- **Cost.** Three more exports for a model that reaches an iterator, and one for each round, up to 16.

Making all of a changed list unusable would refuse a count that lies beside a setting. The first fix refused `repeat`, a `cycle` that each call goes round, and a generator that only takes messages (`iterators_without_state_are_refused`). The first two are now compared by one whole round, and `send` passes through.

## Logarithms: `tensorflow_log1p_misses_cast_one`

- **Symptom.** `log(one + x)` and `exp(x) - one` saturated if `one` was a cast, as did `log(1 + x + x * x)`.
- **Cause.** TensorFlow first folds constants and gathers them in sums. The import looked only for a literal.
- **Fix.** `sums.py` keeps each sum's terms, also across calls. When the program is traced, constants are known: if they add up to 1, the rest goes to `log1p`.
- **Test.** New cases of `test_what_tensorflows_optimiser_keeps_from_saturating`.
- **Cost.** None at run time.

The first fix also followed sums through reshapes and neutral operands, and took `1 / s` for `s`. So `log(1 / (1 + exp(-x)))` had the wrong sign, as another independent tester (a model) found with `tensorflow_log_sigmoid_has_the_wrong_sign`. Now only sums are followed. The same slip made `argmax(1 / exp(x))` fail its run (`tensorflow_argmax_of_a_reciprocal_fails`).

**Still open:** a reshape or a product with 1 between the sum and the logarithm, which has a test in `test_jax_and_tensorflow_known_issues.py`. And in `log(1 + (x - y))` TensorFlow moves the 1 inwards and loses the tiny terms, while the import keeps them. Failing the run wherever the two values differ would fail any `log(1 + x + y)` near zero.
