# A finished run waited for a failed store without a limit

- **Found by** an independent tester (a model).
- **Showed as** a run that had done its work, and stayed `running` for as long as the store was down.
- **Cause.** The phase that stores a result had no timeout. Publishing had only the time limit, a day by default.
- **Fix.** Both end after an hour, resumably. An attempt that an outage of the storage nodes has failed also gets its strike back.
- **Why an hour.** Every wait must have a stated timeout, and a run must still wait out an ordinary outage, such as a reboot or a remount. So the timeout has to be long, and a run that can't start already had an hour.
- **Wrong guess.** Ending the wait at the run's time limit failed `Moves.ARunThatFinishesInItsOvertimeSucceedsHoweverSlowTheStore`. That limit is for new work, and a run with a short one must outlast an ordinary outage too.
- **Tests.** `StorageOutage.AFinishedRunWaitsForTheStoreForAnHour`. It replaces `test_finished_run_waits_for_the_store_past_its_time_limit`, which was expected to fail, and asked for an end within 60 s at a limit of 30 s.
- **Cost.** After the hour, the work since the last checkpoint is done again.
