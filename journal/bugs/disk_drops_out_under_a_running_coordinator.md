# A disk that dropped out under a running coordinator

- **Found by** an independent tester (a model). Scripts: `lone_coordinator_restarts_empty_when_its_disk_drops.py`, `disks_that_come_back_are_condemned.py`.
- **How it showed.** A lone coordinator began a new cluster on the bare mount point, and erased the storage nodes. Of three, two whose disks came back whole never voted again.
- **Cause.** Only the first start of a lone etcd asked whether there was data. A keeper that found its file changed wrote `old` into whatever was there, which on the way back was the sound disk.
- **Fix.** Each restart of a lone etcd needs its log. A keeper writes nothing to a disk that isn't the one it knows. It stops etcd, and judges what is there as a new process would, with its own memory as one more witness.
- **Test.** `test_the_only_coordinator_begins_no_cluster_while_its_disk_is_away`, `test_two_disks_that_come_back_whole_vote_again`.
- **Cost.** None.
