# Chebyshev's bound missed a lone eigenvalue

- **Showed as** breakdowns of CG and MINRES on a definite matrix.
- **Cause.** Ten Lanczos steps don't find one eigenvalue among 40,000, and beyond the bound the polynomial is negative.
- **Fix.** The steps grow with the size's logarithm.
- **Test.** `test_chebyshev_finds_a_lone_eigenvalue`, in `tests/python/test_hard_systems.py`. [hard-systems.md](../hard-systems.md) has the figures.
