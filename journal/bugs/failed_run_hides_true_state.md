# A failed run hid a true state for ever

- **Found by** an independent tester (a model). Script: failed_run_hides_true_state.py.
- **Showed as** `NotFound` from `run.state` of the very loop that had failed, if it had run ahead of an earlier loop with a check.
- **Cause.** The frontier that confirms the error is also the one that clears the checkpoints' doubts, and `Run::draw_conclusions` ended the run first.
- **Fix.** It clears them first.
- **Test.** `State.IsClearedByTheFrontierThatConfirmsALaterFailure`.
- **Cost.** None.
