# `lobpcg` discarded a good guess

It was never released.

- **Showed as** 1.0 for 0.5, with `converged`, from a guess within a tenth of the eigenvector and with `tol=1e-2`. Calls with a small `maxiter` that passed on their vectors stayed at 21.6 for 100.
- **Cause.** Noise replaced any guess with over half its residual. Where few eigenvalues stand out, noise has a smaller residual than a good guess.
- **Fix.** A guess also stays if its eigenvalues beat that of noise by more than luck.
- **Test.** `test_a_guess_near_a_lone_eigenvector…` and `test_short_calls…`, in `tests/python/test_lobpcg_guesses.py`.
