# A cut cost a run a quick checkpoint that its holders could have stored

Found by an independent tester (a model). Scripts: `cut_discards_quick_checkpoint`.

**How it showed.** One machine was cut from most others, or two cuts left both holders of a piece sitting out. The run restarted from nothing.

**Cause.** The fix for `reset_at_restart_discards_quick_checkpoint` gave the checkpoint one try at the store, which could be through the machine that was cut off. One whose holders sat out got none.

**Fix.** Both kinds now go the way of copies that must make room: the restart waits while they get up to three tries at the store, each through the holders that have failed least.

**Test.** `Preserving.HoldersThatAReaderCannotReachStoreTheCheckpoint` and `Preserving.HoldersThatSitOutForACutStoreTheCheckpoint`. An older test expected the loss. It now cuts those holders from the store too.

**Cost.** Such a restart waits for the store, and for its timeout each time that a holder can't reach it.

**It costs a longer stall,** which is open (`cut_restart_waits_for_store_timeouts`, by a later tester). If all the holders are cut from the store too, the three tries take 4 s each: such a partition stalled a run for 29 to 30 s, against 17.6 s in 0.2.0. One machine's cut took 7.3 s. The unit test that had forbidden this wait was changed with the fix, and no longer does; the partition's expected failure in `tests/known_issues` stands for it.
