# A solution that decayed to nothing failed the run

- **Found by** an independent tester (a model). Script: `decaying_solution_fails_the_run`. Release 0.2.0 has it too.
- **How it showed.** Backward Euler for the heat equation in `float32` failed at step 2,088, with all four solvers, and blamed `A`. SciPy's run through.
- **Cause.** A subnormal `x` has fewer digits than `rtol` asks for.
- **Fix.** A solve that has stopped improving passes if its residual is subnormal and `x` is within `1 / eps` of that range. Both are needed: a tiny `A` makes any residual small, and a huge one any `x`.
- **Test.** `test_a_solution_may_decay_to_nothing` in `tests/python/test_solver_scales.py`.
- **Cost.** One more maximum for each solve. In that range, `converged` can be true above `rtol`, as the manual says.
