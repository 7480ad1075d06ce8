# Solvers strayed on singular systems, and returned that

- **Showed as** CG failing where the least residual meets the tolerance, and a huge or NaN `x` with `throw=False`.
- **Cause.** Near the least residual the iterates diverge, and the last one was kept.
- **Fix.** Such a cycle is retraced to its iterates' mean, and the best cycle's `x` is returned.
- **Test.** `test_cg_meets_a_tolerance_that_a_singular_system_barely_allows` and the next, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
