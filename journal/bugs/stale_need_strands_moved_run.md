# A run kept asking for the memory of an earlier plan

- **Found by** an independent tester (a model). Script: stale_need_strands_moved_run.py.
- **Showed as** a run that stood still without end after a drain or a crash, beside idle, smaller workers that it fitted on. It had once waited for memory.
- **Cause.** A run remembered what a plan needs by its width alone, but plans are made for their workers' memory.
- **Fix.** It forgets that whenever other workers are usable. Likewise, a run that left out small workers tries them again once the cluster has grown.
- **Tests.** `Memory.ARunThatOnceWaitedForRoomRestartsOnSmallerWorkers`, `Memory.ARunTakesTheSmallerWorkersAgainOnceThereAreEnough`.
- **Cost.** A waiting run looks its plan up again after each change of workers.
