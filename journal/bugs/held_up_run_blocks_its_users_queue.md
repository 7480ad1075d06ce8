# A run that couldn't start held up its user's others

**Found by** an independent tester (a model): hopeless_run_blocks_queue_while_a_worker_is_drained and slow_compile_holds_up_users_small_run.

**How it showed.** On an idle cluster, a tiny run waited behind one that was being compiled, or for ever behind one that could never fit while any worker was drained.

**Cause.** Only the head of each user's queue was tried, unless it lacked room. Any absent worker was reason enough to wait.

**Fix.** A small run among the next four passes a head that has waited 1 s for something other than room. A head that has awaited workers for 20 s is passed over by all, and tried again every 5 s and whenever the usable memory changes. A run fails at once if a quarter of its least total need, spread evenly over all known workers, would still be too much for the largest.

**Test.** `Queue.ASmallRunPassesOneThatIsBeingCompiled`, `Queue.SmallRunsSoonPassOneThatAwaitsWorkersAndLaterAllDo` and `Memory.ARunThatIsFarTooLargeWaitsForNoDrainedWorker`.

**Cost.** A run that was passed may then wait for the room that a later one took. Up to four more of a user's graphs are compiled early.

**Left.** A small run that is more than four places behind a compiling one still waits for that compile.
