# A crash during one checkpoint cost a crowded worker the one before

Found by an independent tester (a model). Scripts: `crash_during_next_checkpoint_drops_the_last`.

**How it showed.** Two runs nearly filled a worker. Another worker crashed while the first run stored a checkpoint, and that run restarted from nothing.

**Cause.** The ended attempt counted in full until it was gone, and its new copy on top. `Scheduler::tend_copies` then saw too little memory, and dropped the old checkpoint's last copy.
The fix for `new_run_drops_quick_checkpoint` had covered only the start of a run.

**Fix.** It makes no room while an attempt is leaving, and otherwise has the checkpoints stored first, as a start does.

**Test.** `CrowdedWorkers.KeepAQuickCheckpointThroughACrashInTheNext`.

**Cost.** A copy that a worker tells of only after its memory was booked stays until it is stored.
