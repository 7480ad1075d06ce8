# A deaf scheduler restarted runs

- **Found by** an independent tester (a model). Script: deaf_scheduler_restarts_runs.py.
- **Showed as** a lost attempt, blamed on a healthy worker, when the scheduler got no data from most machines but they still heard it.
- **Cause.** Those workers called no other coordinator, so the scheduler couldn't know that most were stranded when it gave up on them.
- **Fix.** Its heartbeat tells a worker that it hasn't been heard for a second. The worker then calls the other coordinators, as if it missed the scheduler.
- **Tests.** `Failure.AWorkerIsToldThatItIsMissedWellBeforeItIsLost`, `Workers.CallOtherCoordinatorsIfTheSchedulerMissesThem`.
- **Cost.** The workers' protocol changed.
