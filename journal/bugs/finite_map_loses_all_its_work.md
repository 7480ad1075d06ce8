# A drain or a turn threw away a long map's work

- **Found by** an independent tester (a model): finite_map_loses_all_its_work.py and new_scheduler_cuts_usual_map.py.
- **Showed as** a run in a finite `ls.map` that began again, on a drain even with `checkpoint_every=0`.
- **Cause.** [An earlier fix](drain_never_frees_a_worker_from_a_map.md) guessed from a map's age alone that it would never end.
- **Fix.** The kernel tells its `Cutoff` whenever rows end, or leave a loop that lies in no other. Each can happen only so often, so a map that goes on doing so will end. A pulse now has the time since then, and only such a stall is cut. It gets as long as the work that the cut would lose, so that a last slow row doesn't cost all those before it.
- **Options that lost.** Never cutting a map was written and dropped: an endless one then holds a drain until its time limit. More patience only moves the loss to longer maps. Counting every loop's exit would let an endless row with an inner loop pass for progress. Saving the rows of a map under way needs a new kind of checkpoint, and wasn't tried.
- **Tests.** `test_a_drain_waits_for_a_map_whose_rows_keep_finishing` and `Moves.ARowThatEndsNoMore*`, which both failed without the fix, and `Cutoff.HearsOfRows*`.
- **Left open.** Rows that all take longer than the patience look endless until the first ends (`tests/known_issues/test_slow_rows.py`).
- **Cost.** A drain or another user's turn waits for the whole of a map that makes progress. A map's loop reads a thread's variable as it begins and as rows leave, which wasn't timed.
