# A deaf scheduler restarts runs

- **Found by** an independent tester (a model). Script: deaf_scheduler_restarts_runs.py.
- **Shows as** a lost attempt, blamed on a healthy worker, when the scheduler gets no data from most machines but they still hear it.
- **Cause.** Those workers call no other coordinator, so the scheduler can't know that most are stranded when it gives up on them.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_deaf_scheduler_restarts_runs`, in `tests/known_issues/test_blame.py`.
