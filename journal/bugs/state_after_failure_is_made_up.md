# A failed run showed states from after its failure

Found by an independent tester (a model). Scripts: `state_after_failure_is_made_up`.

**How it showed.** `run.state` gave a state of a loop that `run_local` never enters. After a change of scheduler, it could be computed from the zeros that stand for a failed operation.

**Cause.** A checkpoint was held against the failure only as it arrived. A loop that doesn't depend on the failure can come first, and in an adoption so can one that does.

**Fix.** On hearing of a failure, the run discards every checkpoint that follows it, at both levels and in transfer. An adopted attempt takes no checkpoint until every worker has ended its replay.

That left the time until the scheduler hears of the failure, and a run that is cancelled in it. So a checkpoint is now *in doubt* while any operation that can fail lies between the workers'
earliest frontier and the start of its instance. It serves restarts all the same, but `run.state` passes over it. The mark is stored with the checkpoint, and any later attempt can clear it.

Holding such checkpoints back would have left a later loop with no bound on its work at risk. Asking only for the frontier would have hidden a later loop's state behind an earlier loop that can't fail.

**Tests.** `FailedRun.KeepsOnlyTheCheckpointsBeforeItsFailure`, `State.IsInDoubtUntilNothingBeforeItCanFail` and `test_a_state_is_not_given_while_earlier_work_may_fail`.

**Cost.** Workers of a run that can fail send their frontier up to four times a second, as those of a run that logs do. A run's detail has format 5.
Operations are placed only by their outermost loop, so an inner loop's state can stay hidden a little longer than it must.
