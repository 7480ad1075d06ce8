# A stopped `saved --out` mixes two runs

- **Found by** an independent tester (a model). Script: stopped_saved_out_mixes_two_runs.py.
- **Shows as** a series that looks whole, but begins with one run's files and ends with an earlier one's. Only the exit code tells.
- **Cause.** `saved` refuses only a longer series, and replaces file by file.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_stopped_saved_out_mixes_two_runs`, in `tests/known_issues/test_submissions.py`.
