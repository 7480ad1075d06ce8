# The only storage node took an empty mount point for its store

- **Found by** an independent tester (a model). Script: store_away_for_a_moment_ends_runs_for_good.py, of which this is the store's half.
- **Showed as** runs that failed for good, and an acknowledged upload that vanished under the mount, when a machine started before its disk was mounted. A disk that answered `EACCES` also ended runs.
- **Cause.** An empty folder was always a new disk, and the node then said that it had no copy of anything. A disk's errors reached clients with their own kind, such as `denied`.
- **Fix.** The only node leaves `store.made` beside its folder. With that and no `chunks`, it doesn't start, write, or say that a chunk is missing. A disk's errors are `unavailable`, unless it is full.
  For one of several nodes, see [stores that are mounted late](stores_mounted_late_lose_an_upload.md). A separate lone node whose whole `data` is away loses the mark too.
  The script expects a cluster that serves meanwhile, and so breaks. With the disk mounted before the next start, the run goes on from its checkpoint.
- **Tests.** `FaultyDisk.TheOnlyNodeDoesNotTakeAnEmptyMountPointForItsStore` (since replaced by `test_the_only_store_waits_for_its_disk`), `FaultyNode.*`.
- **Cost.** Going on without a lost lone store takes one more step, which the node's error names.
- **Since replaced** by [labels on the stores](missing_disks_that_go_unnoticed.md), with tests of their own.
