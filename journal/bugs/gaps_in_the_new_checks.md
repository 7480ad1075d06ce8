# What the check of an input's infinity still misses (open)

- **Found by** an independent tester (a model). Script: infinity_check_has_gaps.py.
- The check is Python's, so the command line's files pass. [The script's other cases](remaining_differences_from_numpy_and_scipy.md) are mended.
- **No fix was tried** for the command line, and it has no test of its own. Only COO matters there, since no DIA file is read.
  The check would have to keep the repeats that the reader adds up, see all of a run's files and uploads together, and know which release of SciPy to follow.

That tester's finds in the check of static parts [are mended](static_check_missed_edits.md).
