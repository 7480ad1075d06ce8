# A stop saved one of two inner loops, and waited for a loop that stood

**Found by** an independent tester (a model): `inner_loops_side_by_side_lose_work` and `waiting_loop_blocks_every_stop`.

**How it showed.** With two independent loops inside a third, a drain, SIGTERM or time limit stopped at the first one's checkpoint. The other went back, and `work_at_risk` hid that.
A loop that waited at an `ls.map` for an earlier loop kept every stop waiting. That came with the fix that made such maps wait.

**Cause.** The scheduler knew only of outermost loops, and took any that had begun to be at work.

**Fix.** `LoopWatch` follows each rank's counts at every depth. A checkpoint speaks for the loops around and inside its own. A loop stands once no participant has moved in it for 5 s and three of its longest steps, while it was idle or went on with other loops. Nobody waits for such a loop, though its quick checkpoint is still made durable. If the awaited loop ends or comes to stand, the stop asks for checkpoints again.

**Failed attempts.** Workers counted an instance when its exit was decided, so its last iterations looked like a new one that never ended. The simulator's seed 217 showed that, as did another tester's `finished_loop_is_awaited`. It now counts once they are finished.
The time before a loop's first move also counted as a step, so a late or adopted loop never came to stand (`standing_loop_still_blocks_stops`).

**Not built.** Workers could say which loops wait for earlier work. That would miss the other reasons to stand, such as a full log.

**Tests.** `tests/cluster/test_loops_side_by_side.py`. `LongRowOfLoops` now counts its one nested loop too. `LaterLoop.IsAtRiskThoughAnotherTakesCheckpoints` had passed a nested loop as an outer one, and now has both cases.

**Cost.** A stop waits for an iteration of the slowest inner loop. A slow loop beside a busy one was at first [taken to stand](slow_loop_is_taken_to_stand.md).
