# A hung disk under the scheduler stopped the cluster

**Found by** an independent tester (a model). Script: `hung_disk_stops_whole_cluster`.

**How it showed.** With the scheduler's file system frozen, the next line that it logged stopped the whole cluster until the thaw. Nobody took over.

**Cause.** The scheduler's thread blocked in its log, while the election's thread went on renewing its place through other machines.

**Fix.** The election renews the place only while the scheduler's thread has begun a turn in the last 3 s, whatever else could hold that up. Otherwise it just reads whether it still leads, so a lone coordinator loses nothing. Reading the records at the start of a term doesn't count.

**Test.** `Election.ALeaderThatDoesNoWorkKeepsItsPlaceOnlyWhileItIsAlone`, and `a_scheduler_that_hangs_in_its_log` in `tests/faults/aimed.py`.

**Cost.** One event that keeps a scheduler busy for 6 s now costs it its place. Its workers had already left it after 3 s.

**What lost.** Logging from another thread would mend this trigger alone, and would lose the last lines before a crash.
