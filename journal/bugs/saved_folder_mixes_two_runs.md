# `saved --out` mixed two runs

**Found by** an independent tester (a model). Script: `saved_folder_mixes_two_runs`.

**How it showed.** A folder read as one series, whose end was an earlier run's.

**Cause.** The command never looked at the folder.

**Fix.** It refuses, before it writes anything, a folder with files past the new series' end. Deleting them would destroy values that may exist nowhere else.

**Test.** `test_saved_values_never_join_a_longer_series`.

**Cost.** None.
