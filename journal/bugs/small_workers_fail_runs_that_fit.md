# Small workers failed runs that fit on the large ones

**Found by** an independent tester (a model): run_fails_for_memory_though_large_workers_fit, small_machine_fails_runs_that_fit and only_fitting_width_is_never_tried.

**How it showed.** Once a machine with small workers had joined, runs that fitted on the others failed for memory.

**Cause.** All candidates were compiled for the memory of the cluster's smallest worker, and the number of large workers was never among their widths.

**Fix.** Before a run fails or waits for memory, it is forecast again without the workers that are smaller than its least need, and so on until none is left. The search starts afresh if the cluster has changed meanwhile.

**Test.** `Memory.ARunLeavesOutTheWorkersThatAreTooSmallForIt`.

**Cost.** More compiling, only for runs that failed or waited before. Such a run isn't moved to a better placement while the small workers are there.

**The fix had a hole,** as a second tester's `absent_large_workers_fail_run_for_memory` showed: with as many small workers at hand as it had asked for, a run failed when the large ones were away for a moment. It now waits for any absent worker that is large enough for its share: `Memory.ARunWaitsForAFewLargeWorkersThoughItHasAllTheSmallOnesThatItAskedFor`.
