# A small machine kept a run on a drained one

- **Found by** an independent tester (a model). Script: small_machine_keeps_run_on_drained_one.py.
- **Showed as** a run that stayed on a drained machine for good, though it fitted on another. The fix for drain_is_treated_as_a_fault brought it.
- **Cause.** The run tried one plan, on all the other workers, and so for the memory of the smallest.
- **Fix.** If that plan doesn't fit, it tries again without the smallest, as admission does, until one fits or no worker is left.
- **Test.** `Moves.ADrainedRunLeavesOutAWorkerThatIsTooSmall`.
- **Cost.** Up to one more compile for each size of worker.
