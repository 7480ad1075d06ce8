# Disks that drop in turn stop the cluster

- **Found by** an independent tester (a model). Script: disks_that_drop_in_turn_stop_the_cluster.py.
- **Shows as** a cluster that never serves again, after coordinators' disks were unmounted some seconds apart and came back whole. What was acknowledged meanwhile can be hidden under the mounts.
- **Cause.** `EtcdKeeper::take_other_disk` takes the bare mount point for a new disk, expels its own member and rejoins there, which condemns the real disk.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_disks_that_drop_in_turn_stop_the_cluster`, in `tests/known_issues/test_disks_and_copies.py`.
