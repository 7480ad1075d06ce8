# Ctrl-C on `loomsplit up` took no fresh checkpoint

- **Found by** an independent tester (a model). Script: ctrl_c_takes_no_fresh_checkpoint.py.
- **Showed as** a run that went back to its last periodic checkpoint, and listed the stop as a failure.
- **Cause.** `up` stopped its coordinators first, so no scheduler heard the workers' notice.
- **Fix.** The workers are told first, and have 3 s before the coordinators are. Those then store whatever checkpoints there are, as before. A temporary cluster skips this.
- **Tests.** `test_a_local_cluster_stops_its_runs_at_a_fresh_checkpoint`. `test_a_local_cluster_waits_only_briefly_for_a_fresh_checkpoint` guards the bound.
- **Cost.** A busy cluster's stop takes up to 3 s longer, and the time to store that checkpoint. A run that reaches none in 3 s still restarts from its last. If the coordinator hangs, busy workers now wait 20 s for it.
- **Rejected.** Waiting until the workers have ended, as `loomsplit node` does. Long iterations would hold up Ctrl-C for as much as 2 minutes.

## Iterations of over 3 s

- **Fix.** That rejection was wrong, since it gave up work unasked. `up` now waits as `node` does, says so after 3 s, and restarts what dies meanwhile. A second Ctrl-C ends the wait.
- **Test.** `test_ctrl_c_waits_for_an_iteration_that_takes_long`.
- **Cost.** Ctrl-C can take 2 minutes more.
- **Left.** `ls.LocalCluster` still waits 3 s, so that a program's end doesn't hang.
