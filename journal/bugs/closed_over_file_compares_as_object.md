# A file compared as an object

- **Found by** an independent tester (a model). Script: closed_over_file_compares_as_object.py.
- **Showed as** `False` for `labels == 3`, where a traced function closed over the file.
- **Cause.** Python's default `==` and truth. Outputs and uploads had them too.
- **Fix.** All three derive from `Unread`, which refuses both, as Python already did `<` and `+`. One of several values stays true: NumPy gives it no truth, and refusing that broke `if file:`. Comparing values instead would download terabytes for an innocent `in`.
- **Missed at first.** Another tester (a model) showed that NumPy took an output or upload for one object, so `np.argmax` gave 0, and that a scalar iterated as empty: numpy_takes_an_output_for_one_object.py. All now have `__array__`. See `test_numpy_gets_the_values_of_outputs_and_uploads`.
- **Test.** `test_it_is_not_compared_as_an_object`.
- **Cost.** Programs that compared these handles must use `is`.
