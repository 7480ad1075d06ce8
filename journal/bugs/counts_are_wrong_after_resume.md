# Counts are wrong after a resume

- **Found by** an independent tester (a model). Script: counts_are_wrong_after_resume.py.
- **Shows as** too few inner iterations in the report, none for a skipped loop, and earlier seconds counted again in the metrics.
- **Cause.** A report has only the last attempt's counters, and `Run::record_end` adds the run's whole time at each end.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_counts_are_wrong_after_resume`, in `tests/known_issues/test_work_at_risk.py`.
