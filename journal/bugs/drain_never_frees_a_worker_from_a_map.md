# A run in an endless map was neither drained nor set aside

- **Found by** an independent tester (a model). Scripts: drain_never_frees_a_worker_from_a_map.py and stuck_maps_are_never_set_aside.py. Neither was at hand for the fix, so the tests below stand for them.
- **Showed as** a worker that was `draining`, and other users' runs that waited, until the run's time limit.
- **Cause.** Both wait for a fresh checkpoint, which comes only after the map.
- **Fix.** Each pulse says for how long the worker has been in one map that may not end. `Run::is_stuck_in_map` then lets a drain or another user's turn end the attempt without a fresh checkpoint, at no strike. Nothing tells an endless map from a slow one, so whoever waits gives it as long again as it had taken, between 30 s and 10 minutes. Each cut doubles that. It also gets three times the longest map that has ended, and a quarter of the work at risk.
- **Wrong at first.** The 30 s counted from the map's start, so a drain at once threw away a finite map that was nearly done. A tester (a model) showed that: finite_map_loses_all_its_work.py. The scheduler also kept the longest map and the cuts only in memory. Workers now report the one, and the recorded moves give the other. See `Moves.AMapGetsAsLongAgain*`.
- **Since then,** only [a map whose rows have stopped ending](finite_map_loses_all_its_work.md) is cut.
- **Options that lost.** Cutting any run that is late for its checkpoint would also hit long products, which do end. With a fixed patience, a slow map would never end on a busy cluster. Without the 10 minutes, a map that was stuck for hours would hold a drain for hours more.
- **Tests.** `Moves.ADrainCutsShortAMap*`, `Moves.ADrainWaitsForAMap*`, `Moves.ARunInALongMap*`, and `tests/cluster/test_making_way.py`.
- **Cost.** A slow map that others wait for may be begun several times. A drain also restarts such a run if it takes no checkpoints. It still stays if it fits nowhere else.
