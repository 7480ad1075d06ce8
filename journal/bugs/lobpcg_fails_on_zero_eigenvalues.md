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

## A zero's residual

That fix left a zero about 14,000 times `eps * norm(A)`, against 25 in 0.2.0, for Gram matrices of 60 rows and rank 40 in `float64`.

- **Cause.** The new directions hold other vectors of the null space, with larger residuals. Their Rayleigh quotients differ from the present vectors' only by rounding, so the Rayleigh-Ritz step takes them in at random.
- **Fix.** After convergence, zeros that are above 100 times their rounding get one more cycle, of at most as many iterations again. In it the new directions' diagonal is raised by `eps ** 0.25` of the matrix's size along the zeros, so only a real gain moves a vector.
  Its result is kept only if it has converged and is better, so it can fail no solve.
- **Tests.** `test_lobpcg_leaves_a_zero_only_rounding` and the one after it.
- **Measured.** On 600 Gram matrices and Laplacians in both precisions, the worst residual of each family in which all converge is at most 34 times `eps * norm(A)`, where it was up to 35,000. The same 9 solves miss a `maxiter` of 1,500.
  On 336 more with a `B`, a `Y`, an `M`, penalties or other scales, the same solves converge, and no value is wrong.
- **Cost.** Up to about a quarter more iterations, in the median, where there are such zeros.
- **Failed attempts.** Going on while the residual falls left the worst case as it was, since it doesn't fall in every step. So did going on while it halves within a tenth of the iterations, and so did the extra cycle without the shift. A shift of `eps ** 0.5` left up to 7,000.
