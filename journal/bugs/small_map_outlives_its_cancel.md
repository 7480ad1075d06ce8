# A map that never ended outlived its run, or hid a failure

- **Found by** independent testers (models). Scripts: small_map_outlives_its_cancel.py, map_of_a_failures_zeros_hangs_a_worker.py, failed_check_hangs_a_resident_loop.py, failed_row_of_a_map_hangs_a_team.py and check_of_a_total_waits_for_a_later_map.py.
- **Showed as** a worker that computed for ever after a cancel, and hung all later runs, and as runs that never reported the check which guarded their map.
- **Cause.** A map was the first kernel that may never end, and everything still trusted its estimate of 50 ns a row: whether a block gets a cutoff, whether it runs aside, whether a loop stays in its team, and what may run before what.
- **Fix.** `tape/maps.h` has the one predicate.
  - Any block with a map runs under the cutoff, never beside a long block, and never in a stay. That includes maps with no loop: four of them inside one another can take years.
  - A map that loops starts a stage, always runs on a thread of its own, and starts only when all earlier work on its worker is done. The verifier checks that those waits form no cycle.
  - A member whose row fails cuts off the later members' rows. That limit now belongs to the watch, since news of a later failure could raise the cutoff's again.
  - As a last guard, the watchdog takes work for an ended attempt as no sign of life. The worker reports itself stuck after 3 s, and exits after 9.
- **Missed at first.** A tester (a model) showed that in a team with more members than threads, later rows could take every thread before the failing one ran: failed_row_still_hangs_a_crowded_team.py. A map's pieces now begin in order. See `TeamOrder.BeginsTheRowsOfAMapInOrder`.
- **Options that lost.** A higher price yields for only 60 s. Wrapping each map in a loop of one iteration would order it, but not stop it from taking the one place for a long block from earlier work. Waiting for the global frontier would cost a round trip to the scheduler for each map. Cutting off later pieces of every failed call would leave a shared scatter's mail half written.
- **Tests.** `tests/cluster/test_endless_maps.py`, with random programs and idle workers after each end; `test_maps_that_wait_for_their_turns` in the simulator; `Watchdog.GivesUpOnAKernelThatOutlivesItsAttempt`.
- **Cost.** Each map that loops starts a thread, and a worker's iterations no longer overlap across it. On busy cores, an iteration with a map of 100 rows took at best 69 µs, for 23; with 100,000 rows it was level. On two crowded cores a tester found tiny maps 9 to 27 times as slow. `kernels` has changed, so clients of 0.4.0 must be upgraded to submit.
- **Drains and turns** came later: see drain_never_frees_a_worker_from_a_map.md.
