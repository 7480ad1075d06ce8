# A stopped `saved --out` mixes two runs

- **Found by** an independent tester (a model). Script: stopped_saved_out_mixes_two_runs.py.
- **Shows as** a series that looks whole, but begins with one run's files and ends with an earlier one's. Only the exit code tells.
- **Cause.** `saved` refuses only a longer series, and replaces file by file.
- **Fix.** What replaces an earlier file is first fetched beside it. Then the earlier files are emptied, and then the new ones are put in place. Deleting them would lose their links and permissions, and refusing the folder would break a repeated fetch of a growing series.
- **A regression.** Two fetches at once used the same names, and could leave every file empty. Another tester (a model) found it, with overlapping_fetches_empty_the_series.py. Fetches now lock the folder, and leave equal files alone.
- **Costs** room for both series, and three writes of each replaced file.
- **Tests.** `test_a_fetch_that_fails_leaves_values_of_one_run_alone`, `test_fetches_into_one_folder_take_turns_and_leave_equal_files_alone`.
