# The web page gave false causes and figures

**Found by** an independent tester (a model), in a browser, with no script.

| How it showed | Cause | Now |
| --- | --- | --- |
| After losing a worker, a run "got as many as it could use". | The reason ignored failures. | It names the lost worker. |
| A team whose first worker was mostly paused computed 100% of the time. | Only that worker measures, by the clock, and its share is given to all. | The page says what a team's share includes. Members' own shares still aren't measured. |
| A run that failed within 40 ms computed 0% of the time. | No heartbeat had come. | It says that there are no figures. |
| A cancelled run showed fewer iterations than it had logged, and was promised checkpoints that it lacked. | Counts come with heartbeats. | A note calls the count a lower bound, and the question names both cases. |

**Tests.** In `tests/cluster/test_web.py`: `test_a_run_is_followed_through_a_restart_cancelled_and_resumed`, `test_a_cancelled_runs_count_is_a_lower_bound_and_no_checkpoint_is_promised` and `test_shares_of_computing_that_were_not_measured_are_not_claimed`.

**Cost.** None. What the page shows of inputs is still open.
