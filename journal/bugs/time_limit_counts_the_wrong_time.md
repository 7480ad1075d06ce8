# The time limit counts redone work, or forgets time

- **Found by** an independent tester (a model). Scripts: redone_work_counts_against_time_limit.py, resume_counts_redone_work_and_never_advances.py, new_scheduler_forgets_time_used.py.
- **Shows as** a run that is stopped early after the whole cluster restarted, one whose resumes never get past a long set-up, and one that gets its whole limit again from each new scheduler.
- **Cause.** Redone time is credited only for a live attempt, and not after an abandoned adoption or a resume. `Run::count_time` changes the record without having it written.
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_redone_work_counts_against_time_limit`, `test_resume_counts_redone_work_and_never_advances`, `test_new_scheduler_forgets_time_used`, in `tests/known_issues/test_work_at_risk.py`.
