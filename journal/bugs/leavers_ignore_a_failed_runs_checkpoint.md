# Stopping machines didn't wait for a failed run's checkpoint

- **Found by** an independent tester (a model), by reading. It has no script.
- **Showed,** in unit tests, as workers and coordinators that left after one refused write, or before a new scheduler had heard of the copies. `run.state` would then lack the listed checkpoint.
- **Cause.** `holds_up_leaver` and `awaits_holders` passed over every run that can't execute again.
- **Fix.** They also count a run that has lately failed for good.
- **Tests.** `AfterAFailure.StoppingMachinesStayForAnotherTry`, `AfterAFailure.ANewSchedulerStaysUntilItHasHeardOfTheCopies`.
- **Cost.** A stop just after such a failure may take up to 20 s longer, if the store fails or the scheduler is new.
