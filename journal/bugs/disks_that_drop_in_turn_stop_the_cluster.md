# Disks that drop in turn stop the cluster

- **Found by** an independent tester (a model). Script: disks_that_drop_in_turn_stop_the_cluster.py.
- **Shows as** a cluster that never serves again, after coordinators' disks were unmounted some seconds apart and came back whole. What was acknowledged meanwhile can be hidden under the mounts.
- **Cause.** `EtcdKeeper::take_other_disk` takes the bare mount point for a new disk, expels its own member and rejoins there, which condemns the real disk.
- **Fix.** A running keeper that finds its disk replaced by an empty folder starts no etcd there, and `health` says so. It goes on once a disk with data is back. A machine that *starts* with an empty disk joins as before.
- **Test.** `test_a_bare_mount_point_never_takes_the_place_of_a_disk_that_dropped_out`.
- **Cost.** Swapping in an empty disk under a running coordinator takes a restart of the machine.
