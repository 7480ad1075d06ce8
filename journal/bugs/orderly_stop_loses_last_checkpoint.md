# An orderly stop lost the last checkpoint

- **Found by** an independent tester (a model). Script: orderly_stop_loses_last_checkpoint.py.
- **Showed as** a resume from the very beginning, with no fault: a run timed out or was cancelled, and its `LocalCluster` was closed at once. SIGTERM of all workers lost every quick checkpoint too.
- **Cause.** A run ends while its last checkpoint is still on its way to the store, and processes ended as soon as they were told to.
- **Fix.** A worker that is told to stop asks the scheduler, which stores the checkpoints that it holds before letting it go. A coordinator stays while any stopped run is storing.
  Each tells its supervisor that it needs more than the 5 s. Neither waited for a store that refuses, which was [another bug](store_blink_lets_stopping_workers_go.md).
- **Tests.** `test_a_cluster_that_is_closed_at_once_stores_the_checkpoint_of_a_cancelled_run` and `test_workers_that_are_all_told_to_stop_store_their_checkpoints_first`.
  Each failed in three tries of three without the fix. The tester's script is gone; the first test repeats its steps with a cancel.
- **Cost.** Each of the two can stay for 2 minutes, so the systemd unit waits for 270 s. With 96 MB of state on four cores, closing a local cluster took 0.9 s after a cancel.
  Closing, or ending the workers, took up to 4 s with a worker or the scheduler paused, 20 s with etcd paused, and 30 s with the only store paused.
- **Incomplete at first.** Another tester (a model) found that running runs still lost their quick checkpoints if the coordinators stopped too, as in a local cluster. Script: orderly_stop_loses_quick_checkpoints.py.
  A coordinator can't know whether the others are stopping, so each now has all quick checkpoints stored, unless its cluster is temporary. That makes a rolling restart slower by that time for each.
  Test: `test_a_cluster_that_is_closed_stores_the_checkpoint_of_a_running_run`. Workers also wait while a new scheduler reads a run's detail, which has no test.
  That tester also lost every checkpoint twice in about 20 stops with the workers first. That was its harness, which sent the signal twice.
  The wrong guess was a real bug too: processes left once a checkpoint was in the store, before its record was. Test: `LeavingCoordinator.StaysUntilAStoredCheckpointIsOnRecord`.
- **Incomplete again,** if [all machines stopped at once](stop_of_all_loses_checkpoints.md).
- **Left.** Power that fails while the status says "being saved" still loses that checkpoint. No holder lives then, and the write can't come sooner than the cancel, so nothing can mend that.
