# A hung disk under the scheduler stopped the cluster

**Found by** an independent tester (a model). Scripts: `hung_disk_stops_whole_cluster`, and `hung_disk_under_commit_stops_cluster` from a second one.

**How it showed.** With the scheduler's file system frozen, the next line that it logged stopped the whole cluster until the thaw. Nobody took over.

**Cause.** The scheduler's thread blocked in its log, while the election's thread went on renewing its place through other machines.

**Fix.** The election renews the place only while the scheduler's thread has begun a turn in the last 3 s, whatever else could hold that up. Otherwise it just reads whether it still leads, so a lone coordinator loses nothing. Reading the records at the start of a term doesn't count.

That alone was too little, as the second tester showed in 2 of 7 tries: the thread that commits to etcd logged a failure and hung, while the scheduler's own went on turning. Four more places log before they act. So now no line holds up its thread for more than a quarter of a second: `never_hanging` hands it to a writer, and waits for that only while it keeps up.

**Tests.** `Election.ALeaderThatDoesNoWorkKeepsItsPlaceOnlyWhileItIsAlone`, `LogSink.HoldsUpNobodyWhileItsDiskHangsAndThenCatchesUp`, and `a_scheduler_whose_log_hangs` in `tests/faults/aimed.py`. That first asked for a new scheduler; it now asks that some scheduler works, since the first needn't hang.

**Cost.** One event that keeps a scheduler busy for 6 s now costs it its place. Its workers had already left it after 3 s. Each process has one more thread, and a hung log drops lines past 4,096.

**What lost.** spdlog's own asynchronous logger would lose the last lines before a crash.

**The supervisor had the same fault,** as a third tester's `hung_log_stops_restarts` showed: with its log blocked it restarted nothing. Its logs are wrapped too: `test_a_log_that_takes_no_more_keeps_no_worker_from_coming_back`. Starting a process still opens that process's log, and so waits for a disk that hangs, as does the supervisor's exit.
