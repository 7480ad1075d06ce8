# Recovery slows with each crash

- **Found by** an independent tester (a model). Script: crash_recovery_slows_with_each_crash.py.
- **Shows as** a stall of 2.4 s at the 16th crash of a run without checkpoints, where 1 s is promised.
- **Cause.** `back_off` grows with the run's strikes, which only a new checkpoint clears.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_crash_recovery_slows_with_each_crash`, in `tests/known_issues/test_blame.py`.
