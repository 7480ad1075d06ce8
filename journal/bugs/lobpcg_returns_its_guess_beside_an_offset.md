# `lobpcg` returned its guess

- **Found by** an independent tester (a model). Script: lobpcg_returns_its_guess_beside_an_offset.py, and seed 1145 of lobpcg_sweep.py.
- **Showed as** convergence after no iteration for `K + 500 I` in `float32`, and once as the second eigenvalue in place of the first.
- **Cause.** The default tolerance was a share of the eigenvalue, which a shift makes as large as it likes.
- **Fix.** It is also a share of the spectrum's width: the distance from the eigenvalue that holds a thirty-second of the quotients `(A z) / (B z)`, row by row, for noise `z`. Neither a shift nor penalties change that much.
- **Failed attempt.** The first width was the range between the quartiles. A tester (a model) broke it with penalties in over a quarter of the rows: lobpcg_still_returns_a_guess_beside_penalties.py.
- **A regression.** The same tester found that width zero where most rows are alike, so `lobpcg` ran to `maxiter`: lobpcg_fails_where_most_rows_are_alike.py. The tolerance is now at least 1e-11 of the eigenvalue, or 32 roundings.
- **Options that lost.** The norm of the noise's residual is as large as the largest penalty. A width that is weighted by the vector itself falls to zero for a diagonal matrix. With a share of 5e-3 in `float32`, seed 1145 still stopped as it passed the second eigenvector, so that share is 1e-4.
- **Limit.** A dense term of low rank and great size still widens the estimate, and no test of residuals proves that a pair is the extreme one.
- **Test.** `test_lobpcg_passes_no_guess_beside_an_offset`, also `_and_many_penalties`.
- **Cost.** More iterations for large eigenvalues: 68 for 18 in that case of `float32`. Graphs must be traced again.
