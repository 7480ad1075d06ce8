# A partition is found pair by pair

- **Found by** an independent tester (a model). Script: partition_is_found_pair_by_pair.py.
- **Shows as** a stall of 7 to 16 s, where 5 are promised, when one cut parts the worker machines into halves.
- **Cause.** The scheduler learns only of the pairs that the failed plan used. The next attempt mixes both sides again, and waits out another 3 s.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_partition_is_found_pair_by_pair`, in `tests/known_issues/test_blame.py`.
