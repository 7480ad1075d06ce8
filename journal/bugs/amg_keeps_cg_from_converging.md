# `amg` kept `cg` and `minres` from converging

**Found by** an independent tester (a model): `amg_keeps_cg_from_converging` and `amg_update_refuses_its_own_pattern`.

**How it showed.** On a random network's Laplacian, plain `cg` took 45 iterations, and with `amg` it failed after 20,000. `M.update(A + D)` was refused for its pattern.

**Cause.** A coarse row keeps its heaviest entries, so row i may keep j while j drops i. The cycle was neither symmetric nor definite. `update` counted a sum's spare places as entries.

**Fix.** If two random vectors show that the run's matrix is symmetric, each coarse level works with a symmetric matrix. An entry and its mirror get their mean, one without a mirror gets one, and the diagonal restores the rows' sums. The next level is still made from the lumped matrix.
That matrix needn't be definite, but a V-cycle is whenever its diagonals and its coarsest inverse are. So for `cg`, `minres` and `lobpcg` those get the sign of the finest diagonal. `minres` now also takes the cycle of an indefinite matrix. `update` compares and copies only the entries in use.

**A first version** gave every solver the definite cycle. Another tester's `amg_got_worse_for_helmholtz` showed `gmres` taking 2 to 5 times the iterations. `test_gmres_gets_a_cycle_with_the_signs_of_an_indefinite_matrix` guards that.

**Not built.** Dropping the entries without a mirror would cut a hub's neighbours off. Exact coarse products, through the finest level, would cost a fine product on each level. A flexible `cg` wouldn't help `minres`.

**Tests.** In `tests/python/test_amg.py`: `test_the_cycle_is_symmetric_and_definite_where_coarse_rows_lack_room`, `test_minres_takes_the_cycle_of_an_indefinite_matrix` and `test_update_ignores_the_spare_places_of_a_sum`.

**Cost.** Of the tester's 28 matrices, `cg` takes fewer iterations on 8, one more on one, and as many on the others. Last bits change. Poisson on 64³ cells takes 10 iterations for 11, and 3.5 s for 3.1 by `run_local`, in single runs; its planned memory stays 1.0 GiB.
Aggregation still suits large random networks badly: `cg` takes 16 iterations for 2,000 nodes, 52 for 20,000 and 225 for 60,000.
