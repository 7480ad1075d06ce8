# `lobpcg` accepted wrong eigenvalues

- **Found by** an independent tester (a model). Scripts: `lobpcg_accepts_wrong_eigenvalues.py`, `lobpcg_passes_the_guess_at_extreme_scales.py`.
- **How it showed.** With penalties, high walls, or `float32` entries near 1e18 or 1e-22, it said `converged` after a few iterations, with eigenvalues up to 280 times too large.
- **Cause.** The allowance for rounding was 100 `eps` of `A` times a random vector, so it went by the largest entries. Norms were unscaled, so they overflowed or underflowed.
  The factor of 100 alone also passed a smooth `float32` guess whose eigenvalue was twice the true one.
- **Fix.** Norms and new directions are scaled by powers of two. The allowance is `A` times the found vector with random signs, measured after each cycle. The iteration aims for 4 `eps` of that, and 100 are excused only once its recurrences have got there.
  A cycle ends before its recurrences reach the rounding of its first residuals. An element of 1e-28 in a penalty's row makes a large residual that no Rayleigh-Ritz step sees, so a step that minimises the residual removes it.
  With unknowns in two units, the heavy rows of `B` hid the light rows' residuals and the guess passed too. The default tolerance now weights each row by `B`'s diagonal.
- **Test.** The `lobpcg` tests of `tests/python/test_solver_scales.py`.
- **Cost.** An iteration has a few more reductions, and a cycle two more products. Eigenvalues near zero take 10 to 30% more iterations, and a `float32` Laplacian of 1,000 rows up to twice as many, with errors a thousandth as large. So `maxiter` is now 10,000 by default.
- **Tried first.** With only the found vector's allowance, the zero eigenvalue of an empty row never converged. The harmonic mean of the rows' sizes is now a lower bound.
- **Limit.** In `float32`, with a penalty of 1e30, `jacobi` and a guess that isn't zero in those rows, the run fails for `maxiter`. So do large penalties with no `M`.
- **Further find.** An independent tester (a model) showed with `lobpcg_passes_layered_eigenvalues` that rounding can leave a residual above the eigenvalue, which a mixture of modes has too. An eigenvalue whose residual is over a tenth of it must now stay within 1%, or its own rounding, for as many iterations again (`test_lobpcg_takes_no_mixture_of_modes_for_rounding`).
  Such solves, and some for an eigenvalue of zero, took 2 to 4 times the iterations (one small case 8 times). So they may now reach `maxiter`. Exempting eigenvalues within twice their rounding was quicker, but passed one that was 40% off.
  The same tester saw a solve for all `n` eigenvalues fail, with a `B` and a zero among them. There the allowance now includes `eps` of the greatest eigenvalue (`test_lobpcg_finds_all_eigenvalues_with_a_zero_and_a_b`).
- **Regression.** See [lobpcg_fails_on_zero_eigenvalues.md](lobpcg_fails_on_zero_eigenvalues.md).
