# Two emptied stores wait for each other

- **Found by** an independent tester (a model). Script: emptied_stores_wait_for_each_other.py. The fix for `stores_mounted_late_lose_an_upload` brought it in.
- **Shows as** a cluster that takes no work after two of three storage nodes got new disks at once. Release 0.2.0 refilled both.
- **Cause.** An empty node begins only while all others serve their disks. Two new disks look like two mount points, and those could confirm a write by themselves.
- **Not mended.** The wait is the price of that rule, so the script still fails. What was wrong is the advice: a separate node makes `store.made` again at each start, so deleting it helps only while the machine runs. The log and the manual now say so.
- **Test.** `test_separate_storage_nodes_wait_for_disks_that_hold_all_their_data` has the wait and the remedy.
