# A long run kept the express slot

**Found by** an independent tester (a model): long_run_keeps_express_slot.

**How it showed.** Runs without checkpoints filled the usual slots, and a long run took the express slot. A third user's tiny run waited until one of them ended.

**Cause.** The search for runs to set aside looked only for a usual slot.

**Fix.** If no usual slot can be freed for a run that may go express, the express slot is.

**Test.** `Room.ALongRunGivesUpTheExpressSlot`.

**Cost.** None, beyond that move.
