# A hung folder kept an ended run's memory

- **Found by** an independent tester (a model). Script: hung_folder_keeps_an_ended_runs_memory.py.
- **Showed as** runs without files that stayed queued behind a cancelled one.
- **Cause.** The thread that held the attempt was in a call that never returned.
- **Fix.** That call is on a lane's thread, which owns what it uses. A killed parser that can't close its file is reaped by another thread.
- **Test.** The case `open_files` of `tests/faults/test_hung_files.py`.
- **Cost.** Outputs are copied, a MiB at a time, before they are written. Each hung call keeps a thread and at most that MiB.
