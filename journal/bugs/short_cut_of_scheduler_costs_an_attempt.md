# A cut of 2 s cost a run that logs much its attempt

- **Found by** an independent tester (a model), with short_cut_of_scheduler_costs_an_attempt. An auditor (a model) suspected it of the one-way case that `test_short_cut.py` had lost, and that failed too.
- **Showed as** a second attempt, because "the scheduler changed".
- **Cause.** Such a cut can change the scheduler, which should cost nothing. But a run could be 64 MiB ahead of the store, while a worker keeps at most 32 MiB for a successor. So a fast logger could hardly ever be adopted.
- **Fix.** The scheduler stops answering a run's logged values once more than a worker's backlog lacks a receipt, and saves early. Only values that are in the log count, so nothing waits for an earlier loop.
- **Option.** The tester suggested more patience in the handover and the election. That would have slowed every real failover, and a crash would still have cost the attempt.
- **Tests.** `test_short_cut.py` has both one-way cuts beside the two-way one, and both failed before. `LogTurns.HoldARunBackWhileItsWorkersAwaitReceipts`.
- **Cost.** A run logs at most a backlog, 1 to 16 MiB, for each save of its detail, and stands still after that much in an outage of the store.
