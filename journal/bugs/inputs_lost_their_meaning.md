# Integers were rounded, and units stripped

- **Found by** independent testers (models), with `integer_inputs_are_rounded` and `units_are_stripped`.
- **Symptom.** `[2**53 + 1, 0.5]`, and a Python integer for a float input, were rounded silently. Quantities of Pint and `quantities` passed as bare numbers.
- **Cause.** Lists of scalars and lone scalars bypassed the check. Units were known only by Astropy's way of subclassing.
- **Fix.** `as_input` compares each integer with what it became. Anything with `magnitude` and `units` is refused, also inside xarray and pandas.
- **Test.** The first three in `tests/python/test_numpy_corners.py`. They use small classes with those libraries' attributes, and not the libraries.
- **Cost.** None.
