# `lobpcg` returned its guess

- **Found by** an independent tester (a model). Script: lobpcg_returns_its_guess_beside_an_offset.py, and seed 1145 of lobpcg_sweep.py.
- **Showed as** convergence after no iteration for `K + 500 I` in `float32`, and once as the second eigenvalue in place of the first.
- **Cause.** The default tolerance was a share of the eigenvalue, which a shift makes as large as it likes.
- **Fix.** It is also a share of the spectrum's width: the range between the quartiles of `(A z) / (B z)`, row by row, for noise `z`. A shift doesn't change that, nor do penalties in a quarter of the rows.
- **Options that lost.** The norm of the noise's residual is as large as the largest penalty. A width that is weighted by the vector itself falls to zero for a diagonal matrix. With a share of 5e-3 in `float32`, seed 1145 still stopped as it passed the second eigenvector, so that share is 1e-4.
- **Limit.** A dense term of low rank and great size still widens the estimate, and no test of residuals proves that a pair is the extreme one.
- **Test.** `test_lobpcg_passes_no_guess_beside_an_offset`.
- **Cost.** More iterations for large eigenvalues: 68 for 18 in that case of `float32`. Graphs must be traced again.
