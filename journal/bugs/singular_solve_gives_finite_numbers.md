# The advised check passed singular solves

- **Found by** an independent tester (a model). Script: `singular_solve_gives_finite_numbers.py`.
- **How it showed.** For some exactly singular matrices on which NumPy raises, `solve` gave numbers near 1e15, so the manual's `ls.check(ls.isfinite(x), ...)` passed.
- **Cause.** Elimination shows a singular matrix only if a pivot rounds to exactly zero. The manual's promise of infinities or NaN was false, for any elimination in floating point.
  LAPACK's rounding depends on its BLAS and the processor, so it can't be matched case by case. Of the script's 300 singular matrices, NumPy 1.24 itself gives finite numbers for 125.
- **Fix.** The manual says so, and advises a check of the residual. The residual alone isn't enough: beside numbers of 1e15 it can round to zero, as it does for 1 of those matrices. So the check adds its rounding.
- **Test.** `test_the_manuals_check_stops_every_singular_solve` replaces the script, which still exits 1. It runs the manual's own line in both precisions: all 300 singular matrices must fail, and the regular ones pass.
- **Cost.** None.
