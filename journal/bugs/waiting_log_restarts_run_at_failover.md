# A waiting log restarted its run when the scheduler changed

- **Found by** an independent tester (a model). Script: waiting_log_restarts_run_at_failover.py.
- **Showed as** a second attempt after a scheduler's crash, if a later loop had logged over 32 MiB beside an earlier, independent one. No value was lost.
- **Cause.** A worker keeps only so much for a replay, and refused adoption until the log had reached what it had dropped. That waits for the earlier loop, though checkpoints had stored the values long before.
- **Fix.** `Adopt` names the checkpoints in the detail that a restart would reach directly. The worker does without the dropped values that those skip, as a restart would.
- **Tests.** `test_a_run_goes_on_though_much_of_its_log_waits_for_an_earlier_loop` and `ReplayBuffer.DoesWithoutDroppedValuesOnlyIfACheckpointHasKeptThemAll`. Half of the simulator's `overtaking` scenes now drop values.
  On real processes, 13,000 values after such an adoption were those of an undisturbed run.
- **Cost.** A worker that must refuse says so after the plan is compiled, not in its claim.
- **Left.** **The tester's script still fails:** its loop logs 40 MB and ends too soon to take a checkpoint. Such values would have to be stored for their own sake, with a count in the detail that shows a restored backup to lack them.
  That wasn't tried. Expected to fail: `test_waiting_log_that_no_checkpoint_has_kept_costs_an_attempt`.
  Another tester (a model) showed that one such value is enough, as when it is logged outside all loops: the oldest are dropped first. Script: value_logged_outside_loops_bars_adoption.py.
