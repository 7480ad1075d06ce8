# A later loop's failure kept its run from being drained

- **Found by** an independent tester (a model). Script: later_failure_pins_its_run.py.
- **Showed as** a worker that stayed `draining`, and a `work_at_risk` of the run's whole age. Of two independent loops the later had failed a check, while the earlier went on and took checkpoints.
- **Cause.** `Attempt::loops_under_way` counted the failed loop. No checkpoint may follow a failure, so a stop waited for one that couldn't come.
- **Fix.** It leaves out every loop that holds or follows the earliest known failure.
- **Test.** `LaterLoop.IsNotUnderWayOnceItOrAnEarlierOneHasFailed`.
- **Cost.** A restart repeats the failed loop from its last checkpoint to the failure, which `work_at_risk` may now leave out.
