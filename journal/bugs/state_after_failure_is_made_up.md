# A failed run showed states from after its failure

Found by an independent tester (a model). Scripts: `state_after_failure_is_made_up`.

**How it showed.** `run.state` gave a state of a loop that `run_local` never enters. After a change of scheduler, it could be computed from the zeros that stand for a failed operation.

**Cause.** A checkpoint was held against the failure only as it arrived. A loop that doesn't depend on the failure can come first, and in an adoption so can one that does.

**Fix.** On hearing of a failure, the run discards every checkpoint that follows it, at both levels and in transfer. An adopted attempt takes no checkpoint until every worker has ended its replay.

**Test.** `FailedRun.KeepsOnlyTheCheckpointsBeforeItsFailure`.

**Cost.** None measured.

**What remains.** Until the scheduler has heard of the failure, a run that is still running can show such a state. So can one that is cancelled in that time.
