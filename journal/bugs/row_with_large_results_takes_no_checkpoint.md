# A row with large results took no checkpoint

- **Found by** an independent tester (a model). Script: row_with_large_results_takes_no_checkpoint.py.
- **Showed as** all 25 s at risk after 25 s, in a row of short loops whose arrays are all read at the end.
- **Cause.** No group holds more than four such loops, since plans keep room for copies of their largest state, and none of those earned a checkpoint. The manual excepted such rows after a test had failed.
- **Fix.** The scheduler tells such rows by their shape: two groups of one height, or more than 8 loops, side by side. Their leader adds up the work of the exits that it didn't save. Once that is an interval, it saves every exit,
  and waits up to 1 s for a free place among its open checkpoints. The exception has left the manual.
- **Tests.** `Leader.MarksEveryExitOnceARowHasSpentItsAllowance` and `test_a_row_whose_large_results_are_all_read_at_its_end_is_saved_too`.
- **Cost.** Any scheme must store all those results, so the bound on work at risk and the 5% for checkpoints can't both hold. The bound wins, and later loops don't inherit the debt. A row shorter than an interval pays nothing.
- **Not built.** Larger groups would store each result once for each level. The same rule for all rows would have saved the small groups inside each large one for nothing.
