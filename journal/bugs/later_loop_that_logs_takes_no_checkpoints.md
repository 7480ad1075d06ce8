# A later loop that logs took no checkpoints

- **Found by** an independent tester (a model). Script: later_loop_that_logs_takes_no_checkpoints.py.
- **Showed as** no checkpoints after some 40,000 iterations, for a loop that logs beside an earlier, independent one. `work_at_risk` still said about one interval.
- **Cause.** The values that a checkpoint skips, and that wait for the earlier loop, were written anew with each detail, so no more than 4 MiB were allowed. At 64 MiB the log's own bound would have stopped checkpoints again.
  `work_at_risk` took one loop's checkpoints to cover the other's time.
- **Fix.** Those values go to the store once, in segments. Where the log overflows is the same in every attempt, so that place is stored instead of the values beyond it.
  The work at risk reaches back to the latest checkpoint of whichever outermost loop under way has the oldest.
- **Tests.** `LaterLoop.TakesCheckpointsHoweverManyOfItsValuesWait`, `LaterLoop.IsAtRiskThoughAnotherTakesCheckpoints`, and the simulator's scene `overtaking`.
- **Cost.** A run's detail has format 5. The scheduler holds such values twice, so up to 128 MiB for a run. After a restart, the plot beyond a full log lacks the samples of values that were waiting.
- **Left.** Two inner loops that run side by side within one outer iteration still cover each other in `work_at_risk`. Each takes its own checkpoints.
