# `amg` hid eigenvalues of zero from `lobpcg`

- **Found by** a developer (a model), with further seeds of a tester's lobpcg_sweep.py.
- **Showed as** the second eigenvalue of a singular Laplacian in place of its zero, in `float32`, with `converged`: 35 wrong answers in 749 random problems.
- **Cause.** The coarse levels take pseudoinverses, so the cycle magnifies every low mode but the nullspace. `lobpcg` then met its tolerance at the next eigenvector.
- **Fix.** `lobpcg` asks `amg` for a cycle that takes such zeros to be as large as their noise. Linear solvers keep the pseudoinverse. Then 723 of 723 of those problems were right.
- **Test.** `test_multigrid_does_not_hide_the_zero_of_a_ring_from_lobpcg`.
- **Cost.** The cycle is traced twice. Graphs must be traced again.
