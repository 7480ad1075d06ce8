# One failed read discarded a quick checkpoint

Found by an independent tester (a model). Scripts: `reset_at_restart_discards_quick_checkpoint`.

**How it showed.** After a crash, connections to the partners were reset for half a second. The run started again from nothing.

**Cause.** The scheduler forgot a quick checkpoint as soon as one worker failed to read it.

**Fix.** It first has the holders write it to the store, and the next attempt reads it there. Reading again from the partners would only move the limit to a longer cut.
A restart also gives a worker that has just joined half a second to tell of its copies, if some are missing.

**Test.** `Preserving.HoldersThatAReaderCannotReachStoreTheCheckpoint`.

**Cost.** That restart waits for a durable checkpoint to be written.
