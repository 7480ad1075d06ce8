# Classic `gmres` got nowhere on a `float32` heat step

- **Found by** an independent tester (a model). Script: `classic_gmres_stalls_with_jacobi.py`.
- **How it showed.** With `jacobi` and identity rows for the boundary, the run failed at a relative residual of 1.24. SciPy and the default variant converge.
- **Cause.** Probably that one pass of classical Gram-Schmidt loses the basis's orthogonality. That wasn't measured.
- **Fix.** The default variant finishes a solve that stalls, by the hand-over that pipelined `cg` has.
- **Test.** `test_classic_gmres_hands_over_where_its_basis_decays`.
- **Cost.** The classic variant's graph is larger. A solve that takes 1,000 more iterations than twice its size has other last bits.
