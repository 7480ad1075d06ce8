# Absent large workers failed a run for memory

- **Found by** an independent tester (a model). Script: absent_large_workers_fail_run_for_memory.py.
- **Showed as** a run with `workers=4` that failed, and didn't wait, while the two large workers that it fits on were paused or drained.
- **Cause.** `Admission::settle_too_large` judged the plan for the four small workers, and never asked whether fewer, larger absent ones would do.
- **Fix.** It waits while a worker that is large enough is away (`671b3cbd`). The bug stayed listed as open by mistake, with a test on real programs that already passed.
- **Test.** `Memory.ARunWaitsForAFewLargeWorkersThoughItHasAllTheSmallOnesThatItAskedFor`.
- **Cost.** None.
