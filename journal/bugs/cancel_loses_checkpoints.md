# A fault around a cancel or a time limit lost every quick checkpoint

Found by an independent tester (a model). Scripts: `cancel_then_crash_loses_checkpoints`, `cancel_during_failover_loses_checkpoints`, `cancel_checkpoint_lost_with_scheduler`, `cancel_with_paused_worker_loses_checkpoints`, `time_limit_checkpoint_dropped_after_one_failed_write`.

**How it showed.** The scheduler died, a worker paused or the store was cut off just as a run ended. Resumed, the run started from nothing, though workers had held every piece.

**Cause.** The checkpoint got one try at the store, and the run then came to rest, which frees its copies. The wish to store it lived only in one scheduler's memory.
Reading the code showed three more ways, each of which lost the last checkpoint: a cancel during adoption, the scheduler's death before that checkpoint was on record, and a resume within 0.6 s of the cancel.

**Fix.**

- `CheckpointKeeper::preserve` tries for as long as the run is kept, with pauses of up to 32 s, and prefers holders whose writes haven't failed. It waits 10 minutes for a missing holder.
- For the first 2 minutes, other runs must leave room for those copies, also if the run is resumed and waits in the queue.
- Any scheduler that hears of a copy of a resumable or queued run reads its detail, and preserves its checkpoints.
- An attempt that stops for a cancel or a time limit lasts until its last checkpoint is on record.
- A cancelled run's attempt is adopted, for the sake of that checkpoint, until the run clears `RunRecord::crew`. A resume lets it wind down too.

**Test.** `Preserving.*`, and the simulator's `troubled_cancellation`.

**Cost.** During a change of scheduler, a cancelled run can keep its workers for up to 12 s more. With a store that is down or full, a run that needs the memory of those copies waits up to 2 minutes.
No format changes.

**A failed attempt.** At first a run that had failed for good also counted as at rest between tries. The simulator's seed 428 saw its detail change after that. Such a run now tries for 10 s, and is not at rest meanwhile.
