# A cut cost a run a quick checkpoint that its holders could have stored

Found by an independent tester (a model). Scripts: `cut_discards_quick_checkpoint`.

**How it showed.** One machine was cut from most others, or two cuts left both holders of a piece sitting out. The run restarted from nothing.

**Cause.** The fix for `reset_at_restart_discards_quick_checkpoint` gave the checkpoint one try at the store, which could be through the machine that was cut off. One whose holders sat out got none.

**Fix.** Both kinds now go the way of copies that must make room: the restart waits while they get up to three tries at the store, each through the holders that have failed least.

**Test.** `Preserving.HoldersThatAReaderCannotReachStoreTheCheckpoint` and `Preserving.HoldersThatSitOutForACutStoreTheCheckpoint`. An older test expected the loss. It now cuts those holders from the store too.

**Cost.** Such a restart waits for the store, and for its timeout each time that a holder can't reach it.

**It caused a longer stall** (`cut_restart_waits_for_store_timeouts`, by a later tester). If all the holders were cut from the store too, the three tries took 4 s each: 29 to 30 s in all, against 17.6 s in 0.2.0. The unit test that had forbidden this wait had been changed with the fix. [Roll calls](partition_is_found_pair_by_pair.md) now tell which holders lack the store, and those get no try.
