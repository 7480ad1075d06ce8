# A killed coordinator blames an innocent run

- **Found by** an independent tester (a model). Script: killed_coordinator_blames_innocent_run.py.
- **Shows as** "two schedulers died while they worked on this run", for a run that logs much, after the coordinator was killed from outside.
- **Cause.** `BlackBox::take_fatal_runs` doesn't ask how the process ended. A kill for memory looks the same, so the suspect would have to be tried alone.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_killed_coordinator_blames_innocent_run`, in `tests/known_issues/test_blame.py`.
