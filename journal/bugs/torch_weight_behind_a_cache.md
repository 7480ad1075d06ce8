# A passed weight was dropped

- **Found by** an independent tester (a model), with `torch_passed_weight_is_ignored_behind_a_cache` and `torch_custom_state_dict_is_ignored_or_crashes`.
- **Symptom.** A run with another checkpoint kept a cached weight, extra state, or a weight that a hook had copied. Extra state in a dict crashed the import.
- **Cause.** Every entry of the `state_dict` that the program didn't read counted as unused.
- **Fix.** A copy is matched by its name. The graph has digests of extra state, and of the unread weights that a held tensor may be a cache of, and refuses other values. Those are all within the holding module, if any code but a constructor may write that tensor.
- **Test.** `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** A truly unused weight beside a filled cache is held to its value too. Such a weight can't be passed as an upload, and must be left out.

The first fix suspected all unread weights below the holding module. `test_weights_are_inputs_that_a_run_may_leave_out` then failed, rightly: a plain table beside an unused layer is ordinary.

The second suspected the holding module's own weights, and exported again with each tensor taken away, to see which weights were then read. Another independent tester (a model) broke that both ways: `torch_passed_weight_is_still_ignored` has caches behind a flag, and `torch_harmless_statistics_are_refused` a mask token beside a table. No value tells a table from a cache, but the code does. What only a constructor writes stays as it is in `load_state_dict` too.
That rule first missed `cached_property`, which writes from a library (`torch_cached_property_hides_passed_weight`), and a float from `item()`.

Open: a cache of a weight that is also read stays as it was, as it does in `functional_call`. So does one under a computed name, or of another module's weights. `test_torch_known_issues.py` has the first.
