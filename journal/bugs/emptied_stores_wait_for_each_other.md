# Two emptied stores wait for each other

- **Found by** an independent tester (a model). Script: emptied_stores_wait_for_each_other.py. The fix for `stores_mounted_late_lose_an_upload` brought it in.
- **Shows as** a cluster that takes no work after two of three storage nodes got new disks at once. Release 0.2.0 refilled both.
- **Cause.** An empty node begins only while all others serve their disks. Two new disks look like two mount points, and those could confirm a write by themselves.
- **Fix.** With [labels on the stores](missing_disks_that_go_unnoticed.md), one of the two begins by itself, so the cluster takes work. The other waits for `store.accept`, and `health` says so.
- **Test.** `test_the_second_of_two_new_disks_takes_an_operators_word`.
