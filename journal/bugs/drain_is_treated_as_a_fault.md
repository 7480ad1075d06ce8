# A drain threw work away, or stranded a run

Found by an independent tester (a model). Scripts: `drain_restarts_run_without_checkpoints`, `drain_strands_run_that_fits_nowhere_else`.

**How it showed.** A drain restarted a run without checkpoints from its beginning. A run that didn't fit on the other workers waited for ever, while its worker was called drained.

**Cause.** The scheduler ended every attempt on a drained worker as soon as any other worker was usable.

**Fix.** A run leaves by a move, at a checkpoint, and only if it takes checkpoints and its plan fits on the usable workers. If fewer are left, that plan is compiled first. An attempt that has only just begun is ended at once.

**Test.** `Moves.ADrainMovesARunAtACheckpoint` and `Moves.ADrainLetsARunFinishThatHasNoCheckpointsOrFitsNowhereElse`.

**Cost.** Drains take longer. The status lists them as moves, not failures.
