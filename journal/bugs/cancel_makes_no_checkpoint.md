# A cancel made no checkpoint

- **Found by** an independent tester (a model). Script: cancel_makes_no_checkpoint.py.
- **Showed as** a resume from the beginning, if an outer iteration takes over 0.6 s and no interval has passed.
- **Cause.** `Run::end` waits `kLastCheckpointWait` for a checkpoint, and then ends the attempt. The state before the iteration under way has been overwritten by then.
- **Fix.** Where the released work takes 0.4 s or more, the leader marks *spare* checkpoints between the real ones. A spare one is copied and settled, and goes nowhere: each replaces the last in its workers' memory.
  A cancel stores it like any quick checkpoint, and a restart uses it if all its holders live. Cancelling is as prompt as before.
- **Tests.** `Leader.MarksSpareCheckpointsOnlyBetweenIterationsThatACancelCannotAwait` and `SpareCheckpoint.*`.
- **Cost.** One copy of the state in memory that no plan wants, and at most 0.5% of the time by the budget's first estimate. With 1 GiB on a machine, spare checkpoints are therefore 40 s apart.
- **Left.** Workers with no room keep none. A new scheduler knows only those that a saved detail lists, until the next iteration ends.
