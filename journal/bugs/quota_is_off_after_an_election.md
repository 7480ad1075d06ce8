# Quotas are off after an election

- **Found by** an independent tester (a model). Script: quota_is_off_after_an_election.py.
- **Shows as** uploads that are taken from a user who is over the quota, just after a coordinator restarts.
- **Cause.** Users' stored bytes are only in the scheduler's memory, and a missing count is taken for 0 until the first pass over the store.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_quota_is_off_after_an_election`, in `tests/known_issues/test_submissions.py`.
