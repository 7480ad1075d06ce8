# One reset shuns a machine

- **Found by** an independent tester (a model). Script: one_reset_shuns_a_machine.py.
- **Shows as** a machine that gets no runs for 30 s after its connections were reset once.
- **Cause.** Two workers report the same reset, and `NetworkCuts` takes the second report for a repeat.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_one_reset_shuns_a_machine`, in `tests/known_issues/test_blame.py`.
