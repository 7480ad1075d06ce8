# A wait overran its timeout by 25 s

- **Found by** an independent tester (a model). Script: wait_overruns_its_timeout.py.
- **Showed as** `Unavailable` or exit code 5 after 27 s, for a timeout of 1 s, while the coordinator was paused.
- **Cause.** Both clients looked at the clock only between requests.
- **Fix.** A poll is stopped 3 s after the timeout.
- **Tests.** `test_a_timeout_holds_though_the_coordinator_is_silent`.
- **Cost.** The command line starts a thread for each poll.
- **The first fix broke the campaign.** It gave a timeout of 0 the same 3 s, so `result(timeout=0)` of a finished run failed during a failover. Such a call asks not to wait for the run, and now has any call's patience with the cluster: `test_a_timeout_of_zero_waits_for_the_cluster_as_any_call_does`.
