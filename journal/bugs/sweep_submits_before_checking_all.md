# A sweep submits before it has checked all cases

- **Found by** an independent tester (a model). Script: sweep_submits_before_checking_all.py.
- **Shows as** 100 started runs, for a sweep of 150 cases whose last names an upload that is gone.
- **Cause.** `post_sweep` sends 100 cases at a time, and only the cluster looks at uploads.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_sweep_submits_before_checking_all`, in `tests/known_issues/test_submissions.py`.
