# A stop during an election lost a cancelled run's checkpoints

- **Found by** an independent tester (a model). Script: stop_in_an_election_loses_a_cancelled_runs_checkpoint.py.
- **Showed as** a cancelled run with no checkpoint, if the scheduler crashed before it had stored one and the workers got SIGTERM before the next was elected: in 8 tries of 9 with a worker's crash too. Runs that had timed out were hit alike.
- **Cause.** [The wait for a checkpoint's holders](stop_of_all_loses_checkpoints.md) was only for running runs, and not for an attempt's last checkpoint, which has no partners. Three more gaps let a process go:
  a worker could ask to leave before it had told a new scheduler of its copies; a run counted as stored between reading its detail and the next tick; and a coordinator didn't wait for runs that its scheduler knew only as records.
- **Fix.** Every run that may execute again waits for its holders, and has its copies stored for whoever leaves. A worker asks only a scheduler that it has reported to.
  While a new scheduler's workers are joining, coordinators and storage nodes stay if any run could have copies.
- **Tests.** `StoppingInAnElection.*` has six states of a run, of which the three that have ended failed. Also `test_workers_that_stop_in_an_election_store_a_cancelled_runs_checkpoint`. The worker's order of messages has no test of its own.
- **Cost.** A coordinator that is stopped within 2 s of its workers' joining stays for those 2 s, if a run can be resumed.
