# A worker's orderly stop counted as a crash

- **Found by** an independent tester (a model), as a lead.
- **Showed as** "crashed, or closed its connection" in the log and the run's status after SIGTERM. Each stop was a strike, so 30 with no checkpoint between them could fail a run.
- **Cause.** The scheduler saw only that the connection had closed.
- **Fix.** A worker that has asked to leave "was stopped". That is no strike, and counts towards neither `workers_lost` nor the rate of faults. Idle workers ask too, without waiting for the answer.
- **Test.** `Preserving.WorkersThatStopInOrderUseUpNoAttempts`.
