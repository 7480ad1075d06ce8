# A sweep of complex cases crashes

- **Found by** an independent tester (a model). Script: sweep_of_complex_cases_crashes.py.
- **Shows as** NumPy's `TypeError`, for a generator of cases that hold a `complex128`.
- **Cause.** `_snapshot` views each array as unsigned integers of its item size, and there are none of 16 bytes.
- **Fix.** It compares their bytes.
- **Test.** `test_a_sweep_takes_a_generator_of_any_dtype`.
