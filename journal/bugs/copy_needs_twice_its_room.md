# A file's copy needed twice its room

- **Found by** an independent tester (a model). Script: copy_needs_twice_its_room.py.
- **Showed as** a `copy=True` input that was refused for a full disk, though it fitted.
- **Cause.** A node took the copy's claim for a checkpoint's, which must leave as much room as it takes.
- **Fix.** Only a claim with the brief grace is a checkpoint's.
- **Tests.** `Claimed.ACopyOfAFileIsNoCheckpointAndNeedsOnlyItsOwnRoom`.
- **Cost.** None.
