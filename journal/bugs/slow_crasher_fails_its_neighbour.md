# A slow crasher fails its neighbour

- **Found by** an independent tester (a model). Script: slow_crasher_fails_its_neighbour.py.
- **Shows as** an innocent run that fails, beside one that kills their worker every 5 minutes. It was seen once.
- **Cause.** The suspect is cleared only after twice its last attempt's time, but others wait for it for 5 minutes at most (`kLongestWaitForSuspects`). So its last tries aren't alone.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_slow_crasher_fails_its_neighbour`, in `tests/known_issues/test_blame.py`.
