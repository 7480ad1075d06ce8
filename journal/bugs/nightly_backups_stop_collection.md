# Nightly backups keep garbage for ever

- **Found by** an independent tester (a model). Script: nightly_backups_stop_collection.py.
- **Shows as** a store that only grows, under the documented backup each day. `health` says to delete runs, which frees nothing.
- **Cause.** A hold covered every file, so each one renewed the last on chunks that were long deleted.
- **Fix.** A hold notes the chunks that a sweep would have removed but for it, and the next hold leaves those out, unless they are put or kept again. They still last as long as the hold that needs them.
  The backup's own steps restart a node, so the list is kept in `HOLD.shorter`. Ending the earlier hold outright would have broken a backup that is still being copied.
- **Costs** a file of 40 bytes for each such chunk. Garbage lasts up to one hold longer than without backups.
- **Test.** `Collection.AHoldDoesNotRenewAnEarlierOneOnGarbageUnlessThatIsUsedAgain`.
