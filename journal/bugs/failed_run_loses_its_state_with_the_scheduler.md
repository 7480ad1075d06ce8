# A new scheduler dropped the checkpoint of a run that had just failed

- **Found by** an independent tester (a model). Script: failed_run_loses_its_state_with_the_scheduler.py.
- **Showed as** a status that listed a checkpoint which `run.state` lacked, after one crash of the scheduler.
- **Cause.** Copies were kept only for runs that may execute again.
- **Fix.** A new scheduler reads the details of runs that failed in the last 10 minutes, and has its own 10 s to store their checkpoints. One that is then given up is unlisted, and shows in `checkpoints_given_up`.
- **Tests.** `AfterAFailure.*`.
- **Cost.** One read for each such run after an election.
