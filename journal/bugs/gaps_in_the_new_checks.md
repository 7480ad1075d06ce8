# What the check of an input's infinity still misses (open)

- **Found by** an independent tester (a model). Script: infinity_check_has_gaps.py.
- The check is Python's, so the command line's files pass. [The script's other cases](remaining_differences_from_numpy_and_scipy.md) are mended.
- **No fix was tried** for the command line, and it has no test of its own.

That tester's finds in the check of static parts [are mended](static_check_missed_edits.md).
