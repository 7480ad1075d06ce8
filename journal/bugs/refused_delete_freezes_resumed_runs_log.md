# After a refused delete, a resumed run never stored its log

**Found by** an independent tester (a model): `refused_delete_freezes_resumed_runs_log`.

**How it showed.** A cancelled run without checkpoints got 503 for a delete, and was resumed. Its log stood still, and with much to log it hung.

**Cause.** The delete had told the `DetailKeeper` to give up. The resume cleared the timer that would have undone that.

**Fix.** The resume saves the detail. It costs one write.

**Test.** `RefusedDelete.LeavesAResumedRunAbleToStoreItsLog`.
