# Absent large workers fail a run for memory

- **Found by** an independent tester (a model). Script: absent_large_workers_fail_run_for_memory.py.
- **Shows as** a run with `workers=4` that fails, and doesn't wait, while the two large workers that it fits on are paused or drained.
- **Cause.** `Admission::settle_too_large` judges the plan for the four small workers, and never asks whether fewer, larger absent ones would do.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_absent_large_workers_fail_run_for_memory`, in `tests/known_issues/test_machines.py`.
