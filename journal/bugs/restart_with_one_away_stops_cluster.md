# A restart with one coordinator away stops the cluster

- **Found by** an independent tester (a model). Script: restart_with_one_away_stops_cluster.py.
- **Shows as** 503 from two running coordinators of three, until the third is back, after one of the two was stopped and started.
- **Cause.** `is_informed` wants all three to answer, or two that have voted since they started. After a crash no fix is possible with these majorities: the survivors can't exclude that the restarted disk went back in time, and lost a write that it shared only with the absent member. An orderly stop could leave a receipt with a peer.
- **After a crash, no fix exists.** Call the absent coordinator A, the restarted one B and the third C. In one history, A has died, and B comes back with a sound disk. In another, C is cut off from both, A and B confirm a write, A dies, and B comes back with a copy of its disk from before the cut.
  B's disk and C's memory are the same in both, and silence is all that either gets from A. Serving in the first means serving in the second, which loses a confirmed write to one old disk. Only writes that wait for all three would part the two, and then one crash would stop the cluster.
- **Nor after all have lost power.** Let C lose its power too, at the end of both histories. Then B and C come back with the same two disks in both, and with no memory at all. So two of three must wait for the third.
  Of five, three may be one old disk and the two that missed the write, so it takes four.
- **After an orderly stop, the receipt was rejected.** B would hand C a checksum of its log, and C would vouch for the next process of B that shows it. That is sound only if B can't have run unseen by C in between.
  Every resumption does need C's answer, but `recover` doesn't. With C cut off, B is recovered, A joins it, and they confirm writes. Then A is away and B's disk goes back to the stop: C's receipt matches, and the two serve the history that was given up. Today they wait for A.
  That takes an operator who recovers while a machine still runs, which the manual forbids, but which the other rules are [built to survive](competing_recoveries.md). The wait loses nothing, so it stays.
  A second model went through the argument again, and found no way round it: C can't tell whether a recovery has happened without hearing from A, which is the wait. A receipt that lapses sooner than any recovery could finish would rest on C's clock, which stands still while a virtual machine is suspended.
- **Later mended** by a receipt in the machine's own memory, and for reboots by a fourth voter: see [majorities.md](../majorities.md). `test_launch_majorities.py` has the tests.
