# `lobpcg` missed the eigenvalues that its guess lacked

- **Showed as** 0.4506 for 0.4147, with `converged`, in a sweep that reused its last vectors. Any guess that was orthogonal to a wanted vector, as by a symmetry, could do that.
- **Cause.** Only residuals were tested, and every eigenvector has a small one.
- **Fix.** A result must come from noise, or pass [a check](../lobpcg-guesses.md) that nothing lies beyond it.
- **Test.** `tests/python/test_lobpcg_guesses.py`, and `lobpcg_misled` in `tests/cluster/test_solver_widths.py`.
- **Cost.** The check counts towards `maxiter`. A rough guess gives other last bits, and perhaps other signs.
