# A running store that was emptied counts as sound

- **Found by** an independent tester (a model). Script: emptied_running_store_is_silent_and_never_repaired.py. The fix for `stores_mounted_late_lose_an_upload` brought it in.
- **Shows as** a node that refuses every write, with no warning. One more crash then stops all uploads and runs, while `health` is ok.
- **Cause.** Writes and reads checked that the disk is there, but the ping didn't.
- **Fix.** The ping fails too, so `health` warns, and is 503 once too few nodes take writes.
- **Test.** `FaultyNode.AnswersNoPingWhileItsDiskIsAway` (since replaced by `AdmittedNode.ServesNothingWhileItsDiskIsAwayOrAnotherIsThere`). Two earlier forms passed without the fix: they left no empty mount point, and a ping already failed on a missing folder. The first guess, a warning left from the start, was wrong.
- **Cost.** Release 0.2.0 refilled such a node by itself. Now its disk must come back, or its machine be restarted, since the node can't tell an emptied folder from a mount point.
- **Since replaced** by [labels on the stores](missing_disks_that_go_unnoticed.md), with tests of their own.
