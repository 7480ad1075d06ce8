# A cancel makes no checkpoint

- **Found by** an independent tester (a model). Script: cancel_makes_no_checkpoint.py.
- **Shows as** a resume from the beginning, if an outer iteration takes over 0.6 s and no interval has passed.
- **Cause.** `Run::end` waits `kLastCheckpointWait` for a checkpoint, and then ends the attempt without one.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_cancel_makes_no_checkpoint`, in `tests/known_issues/test_work_at_risk.py`.
