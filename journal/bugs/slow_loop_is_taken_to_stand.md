# A slow loop beside a quick one was taken to stand

- **Found by** an independent tester (a model), by reading: slow_loop_is_taken_to_stand.py.
- **Showed as** a drained run that left after 5 s with only the quick loop's checkpoint, so that the slow one went back to its last.
- **Cause.** A pulse counted tasks only for the whole attempt. So `LoopWatch` took any loop that finished no iteration while another did to be waiting. And a stop's patience followed the mean iteration of all loops, so SIGTERM gave the slow one only 10 s.
- **Fix.** `Stats::latest_tasks` says when each loop last had a task, counting a long block under way and tasks that are put off for one. Such a loop doesn't stand, nor do those around it. A stop that awaits a loop gives it three of its own iterations.
- **Wrong guess.** The first test passed without the fix. Its quick loop stood still beside the long block, which had taken all the plan's scratch.
- **The script asks too much.** It drains just as an iteration ends, and wants the next one too. With iterations of 2 s, both it and its control leave within 0.2 s at the checkpoint of the one that has just ended. It calls that a bug, though no finished iteration is lost.
- **An option that lost.** A count in `LoopStats` would have changed a stored format.
- **Tests.** `LoopWatch.ALoopBesideOneThatMovesStandsOnlyOnceItHasNoTasks`, `Moves.AStopWaitsForASlowLoopBesideAQuickOne` and `test_a_drain_waits_for_a_long_iteration_beside_a_quick_loop`. Without the fix the first two failed, and the third's program was moved too soon. The heavy `tests/known_issues/test_slow_loops.py` checks that the drain ends with that iteration kept.
- **Cost.** One store to memory for each task, which wasn't timed, and one number for each loop in a pulse.
