# A faulty machine keeps getting runs

- **Found by** an independent tester (a model). Scripts: machine_cut_from_store_keeps_its_runs.py, one_short_machine_fails_every_run.py.
- **Shows as** runs that fail beside a healthy, idle machine, because theirs is cut from the store, or is refused memory.
- **Cause.** A failure of the store benches only the one worker that reported it, for 30 s. Refused memory counts as an internal error, and benches nobody.
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_machine_cut_from_store_keeps_its_runs`, `test_one_short_machine_fails_every_run`, in `tests/known_issues/test_blame.py`.
