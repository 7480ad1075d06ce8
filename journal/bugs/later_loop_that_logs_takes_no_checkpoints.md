# A later loop that logs takes no checkpoints

- **Found by** an independent tester (a model). Script: later_loop_that_logs_takes_no_checkpoints.py.
- **Shows as** no checkpoints after some 40,000 iterations, for a loop that logs beside an earlier, independent one. `work_at_risk` still says about one interval.
- **Cause.** `LogOrder::can_keep` holds a checkpoint back once 4 MiB of values wait for an earlier loop, and `work_at_risk` counts the earlier loop's checkpoints.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_later_loop_that_logs_takes_no_checkpoints`, in `tests/known_issues/test_work_at_risk.py`.
