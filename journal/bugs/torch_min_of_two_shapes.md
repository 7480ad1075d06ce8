# Python's `min` refused the shapes `(1,)` and `()`

- **Found by** an independent tester (a model), with `torch_sound_programs_are_now_refused`.
- **Symptom.** `x * min(limit, x.norm())` no longer imported.
- **Cause.** The result's shape depends on the data, so equal shapes were demanded.
- **Fix.** It has the broadcast shape, as in 0.4.0.
- **Test.** `test_pythons_min_takes_single_elements_of_two_shapes`, in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** The result may have an axis of 1 that Python's lacks.
