# GMRES stalled on rows in different units

- **Showed as** a failed solve with Jacobi, where SciPy's converges.
- **Cause.** From the right, the rows' scales make the operator far from normal.
- **Fix.** After three cycles that gain under 1%, it goes on from the left.
- **Test.** `test_gmres_with_rows_in_different_units`, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
