# Workers erased their quick checkpoints after 30 s without a scheduler

- **Found by** an independent tester (a model). Script: absent_scheduler_erases_quick_checkpoints.py.
- **Showed as** runs that went back up to 10 minutes after a coordinator's reboot, though no worker had failed.
- **Cause.** `Worker::end_all` cleared the shelf with the attempts.
- **Fix.** Only the scheduler drops a copy. The next one hears of them all, and drops those that it doesn't want.
- **Tests.** The simulator's `long_absence`, and the mutant `orphans_drop_their_copies`.
- **Cost.** A worker without a scheduler keeps that memory. It could use it for nothing else.
