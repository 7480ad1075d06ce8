# A slow slice failed as unavailable

- **Found by** an independent tester (a model). Script: slow_slice_fails_as_unavailable.py.
- **Showed as** `Unavailable` from a sound cluster, for a slice that took over 20 s.
- **Cause.** The coordinator limited the whole read, and the client its silence.
- **Fix.** The coordinator asks the worker twice a second whether the errand moves, and passes that on as 102. Only 20 s without movement fail it.
- **Test.** `ErrandRound.LeavesWorkThatMovesToOneWorker` and `test_a_slow_read_that_moves_is_not_cut_off`.
- **Cost.** Such a request holds its connection and its box's memory for as long as it moves.
