# A run in an endless map was neither drained nor set aside

- **Found by** an independent tester (a model). Scripts: drain_never_frees_a_worker_from_a_map.py and stuck_maps_are_never_set_aside.py. Neither was at hand for the fix, so the tests below stand for them.
- **Showed as** a worker that was `draining`, and other users' runs that waited, until the run's time limit.
- **Cause.** Both wait for a fresh checkpoint, which comes only after the map.
- **Fix.** Each pulse says for how long the worker has been in one map that may not end. `Run::is_stuck_in_map` then lets a drain, a stop or another user's turn end the attempt without a fresh checkpoint, at no strike. Nothing tells an endless map from a slow one, so the map gets 30 s, three times the longest that has ended, and a quarter of the work at risk. Each cut doubles the 30 s.
- **Options that lost.** Cutting any run that is late for its checkpoint would also hit long products, which do end. With a fixed patience, a slow map would never end on a busy cluster. A patience that grows with the time lost would shield a map that was stuck for an hour for hours more.
- **Tests.** `Moves.ADrainCutsShortAMap*`, `Moves.ADrainWaitsForAMap*`, `Moves.ARunInALongMap*`, and `tests/cluster/test_making_way.py`.
- **Cost.** A slow map that others wait for may be begun several times, which wastes up to about twice its length. A new scheduler starts again at 30 s. A drain also restarts such a run if it takes no checkpoints. It still stays if it fits nowhere else.
