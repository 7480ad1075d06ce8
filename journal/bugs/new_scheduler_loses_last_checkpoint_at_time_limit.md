# A new scheduler lost the last checkpoint of a run at its time limit

- **Found by** a model that followed a lead from reading, and then showed it on real processes.
- **Showed as** a timed-out run with no checkpoint, in two tries of two. It had a limit of 4 s and iterations of 9 s, and its coordinator was killed after 5.5 s. Without the kill it saved its iteration.
- **Cause.** `Run::reach_time_limit` took an adopted attempt whose workers had yet to report for one that had never iterated, and ended it at once. So did a cancel in the first tick after an adoption.
  Where a report came first, the run got its whole overtime again from each scheduler.
- **Fix.** An adopted attempt counts as having worked. Its overtime is what the earlier schedulers left, and at least 2 s.
- **Tests.** `TimeLimit.WaitsForTheLastCheckpointUnderANewScheduler`, `TimeLimit.GivesOvertimeOnceHoweverManySchedulersThereAre` and `Cancel.TakesACheckpointOfAnAttemptThatHasJustBeenAdopted`.
- **Cost.** An adopted attempt that is still setting up gets overtime too.
- **Wrong at first.** With a limit of 1 s nothing showed: the time is saved every 5 s, so the new scheduler learnt of the limit only from a report.
