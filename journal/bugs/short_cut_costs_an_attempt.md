# A short cut costs an attempt

- **Found by** an independent tester (a model). Script: short_cut_costs_an_attempt.py.
- **Shows as** "lost contact" after a cut of 1.7 s has healed. A healthy machine then sits out for 30 s.
- **Cause.** Heartbeats share a TCP connection with the data, and wait for its repeats. So a gap of over 1.4 s looks like 3 s of silence.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_short_cut_costs_an_attempt`, in `tests/known_issues/test_blame.py`.
