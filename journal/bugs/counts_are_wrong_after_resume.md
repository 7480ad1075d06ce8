# Counts were wrong after a resume

- **Found by** an independent tester (a model). Script: counts_are_wrong_after_resume.py.
- **Showed as** too few inner iterations in the report, none for a skipped loop, too few for a cancelled run, and earlier seconds counted again in the metrics.
- **Cause.** A report had only the last attempt's counters, as of its last heartbeat. `Run::record_end` added the run's whole time at each end.
- **Fix.** Each checkpoint carries a tally of the loops within what it skips, which their leaders count. A report adds those of the checkpoints that its attempt resumed from. A checkpoint's part brings fresh counters.
  The record keeps what the metrics have counted.
- **Tests.** `Counts.IncludeWhatEveryEarlierAttemptDid` and `Metrics.CountEachSecondOnce`. The simulator and the fault suite now demand the reference's counts of every run that succeeds, whatever its restarts.
- **Cost.** Formats 4 of the record and 5 of the detail. The counts of a restarted attempt are 0 until it iterates, since tools take a count above 0 to mean that the stall is over.
