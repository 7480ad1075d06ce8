# `lobpcg` failed on eigenvalues of zero

- **Found by** an independent tester (a model), as a regression of [the fix before](lobpcg_accepts_wrong_eigenvalues.md). Script: `lobpcg_fails_on_zero_eigenvalues`.
- **How it showed.** Without `tol`, most Gram matrices of low rank, and some Laplacians of several components, ran to `maxiter` or ended in NaN.
- **Causes.**
  - In a cluster of zeros, each Rayleigh-Ritz step turns the vectors at random, so iterating on adds to their residuals. They never reached the aim of 4 times their rounding, nor stayed put.
  - A vector's rounding left out what it gets from being made orthogonal to the others.
  - Long after convergence, the residuals lie within the basis. The second orthogonalisation dropped short columns, but blew up short combinations of them, and the basis broke down.
- **Fix.** An eigenvalue counts as zero once it has come within its own rounding of zero, or of as far as its cluster reaches on the other side. It may then keep a residual of `eps ** (2 / 3)` of the matrix's size along its vector.
  The others' rounding counts where they share rows, up to 100 times a vector's own. Short combinations are dropped too.
- **Tests.** The last three for `lobpcg` in `tests/python/test_solver_scales.py`.
- **Measured.** Of 560 Gram matrices in both precisions, 2 fail within 1,500 iterations, where 75 of 112 did. Both are of the kind of which 0.2.0 fails 1 in 8: the least eigenvalues of an ill-conditioned matrix. None of 256 Laplacians fails, and no answer is wrong.
- **Cost.** Each iteration has one more reduction.
- **Tried first.** A floor of 100 times the rounding left an eighth of the Gram matrices failing. With no cap on the others' rounding, a `float32` penalty of 1e10 among the largest eigenvalues excused one that was 20 times too large.
- **Still open.** A zero's residual can be far above what 0.2.0 left: about 14,000 times `eps * norm(A)` against 25, for Gram matrices of 60 rows and rank 40 in `float64` (`test_lobpcg_leaves_a_zero_more_than_rounding`, expected to fail).
  Going on while the residual falls left the worst case as it was, since it doesn't fall in every step. So did going on while it halves within a tenth of the iterations, and one more of 1,200 solves then failed.
