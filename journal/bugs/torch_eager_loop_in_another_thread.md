# Another thread's eager loop broke an export

- **Found by** an independent tester (a model), with `torch_loop_in_another_thread_breaks_submissions`.
- **Symptom.** Submissions were refused as changed, and that thread's calls raised.
- **Cause.** An eager loop runs Dynamo, which saves and restores state that the export replaces for all threads.
- **Fix.** Eager loops and branches take turns with exports, and not with each other.
- **Test.** The last test of `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** They wait for an export, and it for them, so a `forward` mustn't wait for another thread's loop. One function of PyTorch stays wrapped after the first import.
