# Slow storage was called silent

- **Found by** an independent tester (a model), as regressions of [the lanes](../lanes.md). Scripts: slow_open_refuses_the_submission.py, slow_sync_repeats_the_run.py.
- **Showed as** a refused submission where an `open` took 25 s, and a run that was computed again and again where a sync did.
- **Cause.** Both had 20 s. The wrong guess was that a lane's growing patience would do: nobody repeats a submission, and each worker learns by itself.
- **Fix.** All errands of a submission, and all syncs, have at least 2 minutes.
- **Test.** The case `slow_calls` of `tests/faults/test_hung_files.py`, and `OutputTest.ASyncMayBeSilentForLong`.
- **Cost.** A submission to a hung folder is refused only after 2 minutes, and a hang during a sync is noticed as late.
