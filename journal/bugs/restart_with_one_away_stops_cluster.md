# A restart with one coordinator away stops the cluster

- **Found by** an independent tester (a model). Script: restart_with_one_away_stops_cluster.py.
- **Shows as** 503 from two running coordinators of three, until the third is back, after one of the two was stopped and started.
- **Cause.** `is_informed` wants all three to answer, or two that have voted since they started. After a crash no fix is possible with these majorities: the survivors can't exclude that the restarted disk went back in time, and lost a write that it shared only with the absent member. An orderly stop could leave a receipt with a peer.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_restart_with_one_away_stops_cluster`, in `tests/known_issues/test_machines.py`.
