# GMRES failed with an inner solver for M

- **Showed as** residuals of up to 1e5 times `b`.
- **Cause.** It applied `M` to the sum of its basis, which is right only if `M` is linear.
- **Fix.** Flexible GMRES takes over after a cycle that misses its promise.
- **Test.** `test_gmres_with_a_solver_for_its_preconditioner`, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
