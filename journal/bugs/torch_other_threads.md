# A submission broke a model that another thread was calling

- **Found by** an independent tester (a model), with `torch_submission_breaks_other_threads`.
- **Symptom.** Refusals, fake tensors from `model(x)`, and at times a deadlock.
- **Cause.** An export swaps the module's tensors and traces `Module.__call__` for all threads.
- **Fix.** Other threads' look-ups get the real tensors, and their calls pass the tracer by.
- **Test.** `test_another_thread_may_call_the_model_during_an_export`, in `tests/frameworks/test_torch_changes.py`.
- **Cost.** None measured.

[The tensors are no longer swapped](torch_load_from_another_thread.md). Still open: modules that store tensors, and PyTorch's global flags. Holding other threads up could deadlock on the user's locks, and so could exporting in a forked process. The deadlock wasn't reproduced, so that fake tensors in two threads caused it is an inference.
