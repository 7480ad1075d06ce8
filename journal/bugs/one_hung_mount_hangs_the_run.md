# One machine's hung mount held a run for a day

- **Found by** an independent tester (a model). Scripts: one_hung_mount_hangs_the_run.py, hung_mount_on_one_worker_hangs_runs.py.
- **Showed as** a run that was storing until its time limit, with no reason and no warning.
- **Cause.** No call that writes an output or opens an input had a limit.
- **Fix.** A lane gives up after 20 s of silence. The attempt's failure names the mount, and the scheduler goes on with the machines that reach it.
- **Test.** The cases `folder` and `bucket` of `tests/faults/test_hung_files.py`.
- **Cost.** An outage of over 20 s now ends the attempt, so the work since its last checkpoint is done again.
