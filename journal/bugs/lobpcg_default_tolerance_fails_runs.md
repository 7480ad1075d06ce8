# `lobpcg`'s default tolerance was out of reach

- **Found by** an independent tester (a model), as a regression of the fix for its returned guess. Script: lobpcg_default_tolerance_fails_runs.py.
- **Showed as** failures at `maxiter` that release 0.4.0 didn't have: the largest eigenvalue of a line of 20,000 points, and the least of a `float32` Laplacian whose boundary rows are the identity's.
- **Cause.** The estimated width is that of the nearest stretch of the spectrum, so it is tens of times too small for a crowded end, and zero where many rows share the eigenvalue. In such a cluster, further steps turn the vectors at random, and the residual wanders between 5e-5 and 1e-2.
- **Fix.** An eigenvalue that has moved by less than its tolerance since half as many iterations, and for at least 64, needs only the residual that 0.4.0 asked for. A guess beside an offset still moves, so it doesn't pass.
- **Failed attempt.** Asking that only at `maxiter` took 10,000 iterations, and then failed if the residual had just wandered up.
- **Tests.** The two that end in `once_it_has_stayed_put`, in `tests/python/test_solver_scales.py`.
- **Cost.** Such solves take at least 128 iterations, and up to four times as many as in 0.4.0 beyond that.
  On 98 problems, another tester (a model) saw no new failure, and errors up to 40 times those of the tighter rule, all within the manual's tolerance. One beam with an offset of 1e6 stopped past its next eigenvalue, at 3e-8 of its value.
