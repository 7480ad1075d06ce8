# Many saves fail a run for good

- **Found by** an independent tester (a model). Script: many_saves_fail_run_for_good.py.
- **Shows as** "a run can list no more", after some 40,000 saves on 64 workers, far within the quota.
- **Cause.** The list of saved values is limited to 256 MiB (`SaveOrder::kMaxListBytes`). A resume would fail again, so the list would have to grow in segments.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_many_saves_fail_run_for_good`, in `tests/known_issues/test_workers_bounds.py`.
