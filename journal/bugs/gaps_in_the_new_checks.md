# What the check of an input's infinity still misses (open)

- **Found by** an independent tester (a model). Script: infinity_check_has_gaps.py.
- The check is Python's, and sees only arrays in memory, so uploads and the command line's files pass. It also looks only for NaNs that SciPy alone has.
- **No fix was tried,** and it has no test of its own.

That tester's finds in the check of static parts [are mended](static_check_missed_edits.md).
