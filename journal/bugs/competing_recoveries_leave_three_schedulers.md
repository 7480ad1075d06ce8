# Competing recoveries leave three schedulers

- **Found by** an independent tester (a model). Script: competing_recoveries_leave_three_schedulers.py.
- **Shows as** three elected schedulers in one epoch, after `recover` ran on each coordinator during a cut. Runs never start at two of them, and each collects by its own runs alone, so a returned result is deleted.
- **Cause.** The fence is only the revision of `election/leader`. Equal disks elect their own coordinators at the same revision, and a scheduler outlives the swap of its etcd.
- **Open: not tried yet. It has no test yet.**
