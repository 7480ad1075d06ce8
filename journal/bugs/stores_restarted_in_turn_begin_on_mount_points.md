# Stores that are restarted in turn begin on their mount points

- **Found by** an independent tester (a model), in the fix for `stores_mounted_late_lose_an_upload`. Script: stores_restarted_in_turn_begin_on_mount_points.py.
- **Shows as** an acknowledged upload that vanishes under the mounts. All stores' disks had dropped out, and the machines were restarted one at a time.
- **Cause.** The earlier fix supposed that a node answers only if it has its disk. That holds at its start, but not if the disk leaves later.
- **Fix.** An empty node asks the others for a chunk that doesn't exist. Only a node with its disk says that it has no copy.
- **Test.** `test_a_running_store_whose_disk_is_away_lets_no_other_begin_empty` (since replaced by `test_a_store_that_crashes_on_a_bare_mount_point_begins_no_other`).
- **Cost.** None measured.
- **Since replaced** by [labels on the stores](missing_disks_that_go_unnoticed.md), with tests of their own.
