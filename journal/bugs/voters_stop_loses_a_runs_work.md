# The fourth voter left without asking

- **Found by** an independent tester (a model). Script: voters_stop_loses_a_runs_work.py.
- **Showed as** lost quick checkpoints after an orderly stop of all machines, if the voter's end took the majority with it.
- **Cause.** Its machine had no process that asks the scheduler.
- **Fix.** Its supervisor sends `MayVoterLeave` to the workers' port, and keeps etcd until the answer, as a coordinator would. It goes after 20 s without one, or once half of the voters' machines have stopped.
  A coordinator under another build's scheduler also left at once, since it can't ask. Its storage node, whose requests all builds share, now asks in its place. That node leaves at once only after its coordinator's farewell.
- **Tests.** `test_roles_may_stop_in_any_order`, `Levels.AVoterStaysUntilTheCheckpointsAreStored`, `test_a_coordinator_of_another_build_has_the_checkpoints_stored`.
- **Cost.** A message. The voter must reach port 7071, and its stop stores all quick checkpoints. A storage node stays for the first 1.5 s of its life, so that coordinators find it.
- **Left.** A scheduler of 0.4.0 doesn't know the message, so under one the voter waits 20 s and has nothing stored. [Fresh checkpoints](stop_takes_no_fresh_checkpoint.md) came later.
