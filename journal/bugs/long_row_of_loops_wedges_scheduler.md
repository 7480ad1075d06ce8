# A long row of loops wedged the scheduler

Found by an independent tester (a model). Scripts: `long_row_of_loops_wedges_scheduler`.

**How it showed.** Each start of a graph with 50,000 loops kept the scheduler's thread busy for 10 s, so its workers left, and the run started again.

**Cause.** `users_loops` and `saved_loops` counted all loops, and were called once for each. `Attempt::reading` searched all counts for each loop.

**Fix.** The two are binary searches, since loops are in order of their kind. `reading` goes through the counts once.

**Test.** `LongRowOfLoops.CostsTheSchedulerLinearTime`.

**Cost.** None.
