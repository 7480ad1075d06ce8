# Deleted data was served for 2 s more

- **Found by** an independent tester (a model). Script: deleted_data_served_for_two_seconds.py.
- **Showed as** outputs and saved values that could be downloaded after their run's deletion was answered.
- **Cause.** A coordinator remembers a download's arrays for 2 s, and didn't ask whether the run was still there.
- **Fix.** It asks the scheduler each time, and still saves the reading of the run's detail.
- **Tests.** `test_a_deleted_runs_data_is_not_served_from_memory`.
- **Cost.** One call to the scheduler for each 4 MiB of a download.
