# Whether the tests that changed with machine links, admission and forecasts are as strict

Another model, which wrote none of these changes, read every line that they altered or removed under `tests/`. No test was deleted, and `tests/faults` and `promises.md` are untouched.
Tests that only gained cases aren't listed.

| What changed | As strict? | Why |
| --- | --- | --- |
| The simulator's seeds | Yes | Two ranges are new, and no other moved. |
| Its check that two attempts save the same state now makes NaNs canonical | Slightly looser, and right | A NaN's sign and payload were always free to differ, and `run.state` gives canonical ones. All other bits still count. |
| Its record of stays is a stack, and `period_of` skips lone leaders | Yes | The same blocks are checked. The second only makes coverage harder to earn. |
| The mutants `wait_for_the_store_for_ever` and `drain_to_nowhere` | Yes | The same faults in moved code, for the same test and seed |
| `test_a_damaged_download_is_never_returned` | Stricter | It also damages the result that comes with the status. The client then downloads it, which fails as before. |
| The rows of slots in `cliffs/solvers.py` | Yes | Four rows hold the new operations. Their `x` is three times as long, and the slack is still three shares of it. |
| `test_no_cliffs.py` exempts `picked_slots` | Yes | It replaces `picked_slot_product`, and only the compiler makes it. |
| It exempted `heaviest_columns` and `find_slots` | **No, and now undone** | Graphs of 0.4.1 hold them, and must still divide. They have their row again, which passes. |
| `Levels.ALittleMoreIsSpentToKeepFifteenSecondsAtRisk` expects 30 s, and not 13. `NestedLoopsTogether…` has a checkpoint of 250 ms, and not 450. | **No, by decision** | [The aim changed](useful-time.md), and `faults.md` says so. The new figures are held as tightly. |
| `Levels.WhatOneCostBeyondItsPrice…` has a lower price | Yes | The excess grew from 400 to 550 ms. |
| `SlowStore.ARestartReplacesAWeakenedCheckpoint…` has 4 machines, and not 16 | Yes | A wide run now mends it, which three tests of `Mending` hold. |
| `MemoryPasses` keeps its sums from being forecast | Yes | The old figures stand for that plan, and a new test has the forecast's. |
| `Search.LoadsUsersFiles…` expects 15 machines | Yes | It is as exact, and the 16th is the spare. |
| `test_placement.py` allows alternatives under `workers` | Yes | Only other sizes of team, at the same width |
| `test_many_logs_on_one_slow_link…` must now pass | Stricter | CI still skips it for its length. |
| PyTorch: two known issues were replaced, and a refused pick gained a `cumsum` | Yes | The two are now refused, and the plain pick imported, in other tests. |
| Helpers of `fusion_test.cpp`, `test_web.py`, and the workers' and scheduler's stages | Yes | They moved, or follow an interface. |
| `faults.md`: 15 s at risk only up to about 250 MiB a machine | **Weaker** | The same decision as above. Up to 5% used to be spent on it. |
| `faults.md`: a paused `loomsplit node` cuts its workers off | **Weaker** | It follows from [the link](machine-links.md). A run iterated again after 2.8 and 3.3 s, within the table's 5. |
| `faults.md`: mending, spares, and only recorded checkpoints count | Yes, or stricter | The bounds of every wait are the same. |
| `scheduling.md`: runs wait for cores | Yes | Each claim is bounded, and "no run starves" stands. Trying that found [an older bug](bugs/urgent_runs_shield_a_long_one.md). |

## Next

- The simulator stores no plan, so only unit tests adopt a run by one.
