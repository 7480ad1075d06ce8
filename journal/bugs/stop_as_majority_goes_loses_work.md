# A stop just as the majority went lost work

- **Found by** an independent tester (a model). Script: stop_as_majority_goes_loses_work.py.
- **Showed as** a run that went back to its last listed checkpoint, although its machine had been stopped in order.
- **Cause.** The scheduler ended the attempt at a checkpoint that the store had refused to record. It stood down seconds later, and the next one found neither.
- **Fix.** The attempt stays paused until the checkpoint is on record, for up to 10 s. A scheduler without a majority is gone in 5 s, and the next adopts the attempt.
- **Tests.** `Comebacks.ARunThatLeavesKeepsItsAttemptWhileItsSchedulerMayBeLosingTheMajority`.
- **Cost.** A move during an outage of the store stands still for 10 s.
- **Left.** If the store stays down for longer, the move goes ahead, since the machine won't stay. A change of scheduler before the store's return then costs that work, as the manual says.
