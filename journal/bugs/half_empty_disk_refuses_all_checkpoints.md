# A disk with a third free refused every checkpoint

- **Found by** an independent tester (a model). Script: half_empty_disk_refuses_all_checkpoints.py.
- **Showed as** a run with 8 kB of state that lost all its work at its time limit, while `health` had no warning and uploads worked.
- **Cause.** Each checkpoint had to leave as much room as all checkpoints on the node took, including those that ended runs keep for a week.
- **Fix.** It leaves as much as it takes itself, and never more than a second reserve. So it is refused only where `health` warns.
- **Test.** `Claimed.ACheckpointLeavesAsMuchRoomAsItTakesAndNoneForOthers`. It replaces one that asked for the old rule.
- **Cost.** Checkpoints can now take room that a large result needs. That run then tries again, and fails resumably with its checkpoints.
