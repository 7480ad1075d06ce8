# A fix let a row times a matrix go by elements

- **Found by** an independent tester (a model). Script: valid_scipy_turns_row_checks_off.py.
- **Showed as** wrong values from `s * X`, for `s = A.sum(0)` of a `csr_matrix`, after a step such as `np.take(s, 0, axis=0)`. Before 6d20d15 that product was refused.
- **Cause.** A use that SciPy allows only for a vector turns the checks of rows off, and some uses that it allows for a row passed for that.
- **Fix.** Operators keep and heed a row's mark regardless, as they did before.
- **Test.** `test_a_row_times_a_matrix_is_refused_even_where_rows_are_vectors`.
- **Left.** Those steps still turn off the checks of subscripts and of NumPy's functions.
