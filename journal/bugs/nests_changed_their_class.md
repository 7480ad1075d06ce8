# A record of another class passed for the traced one

- **Found by** an independent tester (a model), with `jax_input_of_another_class_passes` and `branch_result_takes_other_arms_class`.
- **Symptom.** An imported graph took a named tuple or dataclass of another class, or an `OrderedDict` in another order, and computed the imported model. One arm's `Polar` came out of `ls.cond` as the other's `Cartesian`.
- **Cause.** Nests were matched by their leaves' names or positions alone.
- **Fix.** `from_jax` writes its arguments' fingerprints into `__structure__`, and `check_inputs` compares them. Arms and loop states compare their records' classes by fingerprint. A loop may still rename the fields of a named tuple that has no methods, as 0.1.0 allowed.
- **Test.** `test_a_nest_of_another_class_or_order_is_refused` in `tests/frameworks/test_jax_types.py`, and the last two in `tests/python/test_result_classes.py`.
- **Cost.** Such imports have the output `__structure__`. If their result is one array, a client of 0.2.0 can't read it with `result()`.
- **Not taken.** An input like `NAME.__static__` would have broken runs that give inputs by path, from files or over HTTP.
- **Regression.** An independent tester (a model) found with `warm_start_from_own_result_is_refused` that a loop refused a start whose class an earlier call defined with another closure. Comparing only code would silently give the body the old closure's methods.
  The loop is now traced again with a subclass of the later class, in which the members that differ raise an error. So are its results, since they have the old class if there was no iteration (`test_a_loop_may_start_from_an_earlier_calls_result`).
  `test_a_loop_or_branch_keeps_one_class` now uses such a member, in the body and afterwards.
  The first version traced without end if the body made another class each time, so the class now changes only once (`test_a_body_that_defines_another_class_each_time_is_refused`).
- **`ls.trace` had the same fault,** and now notes its records' classes too: by name, and by outline for a class that has moved or that a function defines (`test_an_input_keeps_its_class`).
  The outline is taken before tracing and remembered, since a counter in a closure moves on (`test_an_inputs_class_may_count_its_calls`).
  Named tuples with only fields count as well, since `isinstance` tells them apart. So one that stood in for another must now be a dict, as in `test_leaves_are_named_by_their_paths`.
- **Nested.** An independent tester (a model) found with `record_of_inner_loop_passes_for_its_class` that such a subclass passed for the plain class in an outer loop or in a branch's second arm, so the wrong closure's method was computed. Those now take on its refusals (`test_a_record_of_two_classes_stays_so_in_an_outer_loop_or_branch`).
