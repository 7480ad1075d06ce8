# A key's retry fails once its input is deleted

- **Found by** an independent tester (a model). Script: key_retry_fails_once_input_is_deleted.py.
- **Shows as** `NotFound`, although the key's run exists.
- **Cause.** `Batch::resolve` looks inputs up before the scheduler sees the key.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_key_retry_fails_once_input_is_deleted`, in `tests/known_issues/test_submissions.py`.
