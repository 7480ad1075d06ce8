# A key's retry fails once its input is deleted

- **Found by** an independent tester (a model). Script: key_retry_fails_once_input_is_deleted.py.
- **Shows as** `NotFound`, although the key's run exists.
- **Cause.** `Batch::resolve` looks inputs up before the scheduler sees the key.
- **Fix.** An upload's id comes from its contents. So if one is gone, the input of the key's run stands in for it, provided that it has that id. Such a submission is marked, and can only give that run.
- **Left.** An input that names a deleted run's output is still "not found". Nothing that is kept says what it held, so equal contents can't be told from others.
- **Test.** `test_a_key_gives_its_run_after_its_upload_has_gone`.
