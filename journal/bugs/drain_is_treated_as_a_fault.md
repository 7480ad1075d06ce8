# A drain threw work away, or stranded a run

Found by an independent tester (a model). Scripts: `drain_restarts_run_without_checkpoints`, `drain_strands_run_that_fits_nowhere_else`.

**How it showed.** A drain restarted a run without checkpoints from its beginning. A run that didn't fit on the other workers waited for ever, while its worker was called drained.

**Cause.** The scheduler ended every attempt on a drained worker as soon as any other worker was usable.

**Fix.** A run leaves by a move, at a checkpoint, and only if it takes checkpoints and its plan fits on the usable workers. If fewer are left, that plan is compiled first. An attempt that has only just begun is ended at once.

**Test.** `Moves.ADrainMovesARunAtACheckpoint` and `Moves.ADrainLetsARunFinishThatHasNoCheckpointsOrFitsNowhereElse`.

**Cost.** Drains take longer. The status lists them as moves, not failures.

**What the fix broke.** Another tester (a model) drained all machines in turn (`draining_in_turn_strands_run`). The run looked for other workers only when it began to stop, so it stopped with nowhere to go. The stop is now called off if fewer workers are usable at its checkpoint (`Moves.ADrainedRunStaysIfTheOtherMachinesAreDrainedBeforeItsCheckpoint`). A drain in the moment between that checkpoint and the new attempt still leaves the run waiting for a worker.

**What it missed.** A run whose user's `max_workers` had been lowered was moved, and failed for memory (`drain_fails_run_over_lowered_limit`). The count of workers that could take it now heeds the limit (`Moves.ADrainedRunStaysIfItsUserMayNoLongerHaveTheWorkersThatItNeeds`).
