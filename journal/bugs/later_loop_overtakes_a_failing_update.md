# A later loop went before an update that fails

- **Found by** an independent tester (a model). Script: later_loop_overtakes_a_failing_update.py.
- **Showed as** a run, and `run_local`, that never ended in place of reporting a bad index.
- **Cause.** Tracing moves reads of an array ahead of its update, to save a copy. That moved whole loops too.
- **Fix.** Loops and maps stay, also within a branch. A plain read still moves, or every swap would copy its array. So if both it and the update have a bad index, the error is the read's.
- **Test.** `test_no_later_loop_goes_before_an_update_that_fails`.
- **Cost.** One copy of the array, where a later loop reads its old values.
