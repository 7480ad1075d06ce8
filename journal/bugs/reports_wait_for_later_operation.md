# Errors and logged values wait for a later operation

- **Found by** an independent tester (a model). Scripts: error_waits_for_later_operation.py, log_waits_for_later_operation.py.
- **Shows as** a failed check or a logged value that shows only once a long operation after it has ended.
- **Cause.** A worker begins the later block when it is ready, and runs no other task of the attempt while a block is under way (`can_run` in the executor).
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_error_waits_for_later_operation`, `test_log_waits_for_later_operation`, in `tests/known_issues/test_workers_bounds.py`.
