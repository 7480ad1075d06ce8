# Competing recoveries leave three schedulers

- **Found by** an independent tester (a model). Script: competing_recoveries_leave_three_schedulers.py.
- **Shows as** three elected schedulers in one epoch, after `recover` ran on each coordinator during a cut. Runs never start at two of them, and each collects by its own runs alone, so a returned result is deleted.
- **Cause.** The fence is only the revision of `election/leader`. Equal disks elect their own coordinators at the same revision, and a scheduler outlives the swap of its etcd.
- **Fix.** A claim also writes `election/won/NAME`, and the fence needs both keys at the term's revision. In another candidate's history that fails at the first beat or write.
- **Test.** `Election.AFenceFailsInAnotherHistoryWithTheSameEpoch`.
- **Cost.** One more comparison in each of the scheduler's transactions, and a key for each coordinator, which earlier releases ignore.
- **Rejected.** Comparing the value of `election/leader` would let one flipped bit in it send a member's transactions another way.
