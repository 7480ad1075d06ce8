# A row with large results takes no checkpoint

- **Found by** an independent tester (a model). Script: row_with_large_results_takes_no_checkpoint.py.
- **Shows as** all 25 s at risk after 25 s, in a row of short loops whose arrays are all read at the end.
- **Cause.** `Grouper::is_affordable` makes no group of more than four such loops, and none of those earns a checkpoint.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_row_with_large_results_takes_no_checkpoint`, in `tests/known_issues/test_work_at_risk.py`.
