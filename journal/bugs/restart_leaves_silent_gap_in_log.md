# A restart left a gap in a full log

Found by an independent tester (a model). Scripts: `restart_leaves_silent_gap_in_log`.

**How it showed.** Two loops side by side logged a little more than the limit. After a crash the log had a hole in its middle, and no warning.

**Cause.** Values that a checkpoint skips are stored with it until the log reaches them. `LogOrder::overflow_at` dropped those that no longer fitted, and only that attempt knew where the log had to end.
The next attempt didn't compute them, so it found room for later values.

**Fix.** `LogOrder` goes on storing such values with each checkpoint until the log is marked as truncated, also when they overflow as they are restored.
Storing only the first would do while the limit stays the same, but an operator may raise it between attempts.

**Test.** `FullLog.HasNoGapWhereACheckpointSkipsValuesThatDidNotFit`.

**Cost.** Those values stay in the run's detail for longer. No format changes.
