# Cancelling a run of many loops stopped the cluster

- **Found by** an independent tester (a model). Script: cancel_of_many_loops_wedges_scheduler.py.
- **Showed as** a cancel that was never answered, after which nobody was served and nobody took over.
- **Cause.** The saved answer held figures for each loop on each worker, and passed etcd's 8 MiB. `RecordTable` tried that transaction for ever.
- **Fix.** The answer to a change has no loops; the status of a run that isn't running never showed them. `RecordTable` gives up what etcd calls invalid, and the scheduler starts again from what is durable.
- **Tests.** `Requests.TheSavedAnswerOfACancelOrResumeDoesNotGrowWithTheRunsLoops`, and `Records.GiveUpWhatNoTransactionHolds`.
- **Cost.** Resuming a run that is running asks for its status afresh.
