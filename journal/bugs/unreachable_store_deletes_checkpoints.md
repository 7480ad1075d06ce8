# A store that a worker couldn't reach cost the run its checkpoints

Found by an independent tester (a model). Scripts: `unreachable_store_deletes_checkpoints`, `store_pause_deletes_checkpoint`, `read_error_deletes_durable_checkpoint`.

**How it showed.** A worker was cut from the store, or the store paused for 25 s, while a run restarted. Intact durable checkpoints were deleted.

**Cause.** Any error in loading counted as `checkpoint_unreadable`, and the scheduler believed it once a write of its own succeeded.

**Fix.** The worker calls a durable checkpoint unreadable only if every storage node says that it lacks a chunk, or if the pieces don't fit together. Anything else is a failure of the store.
The scheduler deletes only the level that the attempt was told to read. Before, a failed read of a quick checkpoint that was already forgotten deleted the durable one of the same name.

**Test.** `Workers.BlameTheStoreAndNotTheCheckpointIfNoNodeAnswers`. The simulator's workers now need the store to load a checkpoint.

**Cost.** While some node stays away and no other has a chunk, the run doesn't fall back on an older checkpoint. It fails, resumably, after its 30 attempts.
