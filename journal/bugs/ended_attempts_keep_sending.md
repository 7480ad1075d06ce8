# Ended attempts keep sending

- **Found by** an independent tester (a model). Script: ended_attempts_keep_sending.py.
- **Shows as** a worker of 512 MiB that grows to 1 GiB after ten cancels on a slow link. A tiny run then waits for over a minute.
- **Cause.** `Switchboard::close` keeps and sends the attempt's backlog, while the scheduler is told that its memory is free.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_ended_attempts_keep_sending`, in `tests/known_issues/test_workers_bounds.py`.
