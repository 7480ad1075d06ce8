# Tests that could fail by chance, or pass without showing their issue

- **Found by** an audit of the tests (a model), by reading. None of those in the first table is known to have failed.

| Test | Cause | Change |
| --- | --- | --- |
| The campaign's coverage | A seed fixes the order of faults, but not what they hit. One campaign on busy cores hit 13 attempts on one machine, 8 runs of `all_solvers` and 7 of `row`. | If one of those is missed, 30 further crashes follow, which are judged as strictly and must hit it. |
| `test_file_runs.py` | Each of its six faults could miss every run. | Further kills follow until one has hit. |
| `test_lost_teams.py`, and the packets of `test_crowd.py` | They count attempts, and busy cores alone can cost one. | They are `real_time`. The first still has 20 ms to stop a new compiler. |
| The known issue of a narrower plan | It passed if the plan was compiled before the restart. | The compilers are held. |

Three tests of known issues passed. None of their issues had gone.

| Issue | Why it didn't show | Now |
| --- | --- | --- |
| An error waits for a long operation | The two workers had become one team, and the other's step was too short for that operation to begin. | Separate workers and a slow step. It counts the worker's processor time, so busy cores don't pass for the issue. |
| Slow steps take no checkpoint | A team again. | Separate workers. It counts steps, not seconds. |
| Much logging takes further attempts | Probably no value had to wait for another. | The first value takes seconds. |

These three still turn on timing, so a pass is no error. Harm beyond the issue's is, through `at_worst`.

The campaign also never read a checkpoint's state in the records that were looked at, so `true_state` had nothing to judge. The clients with maps and large arrays now cancel at a checkpoint, and read it.
