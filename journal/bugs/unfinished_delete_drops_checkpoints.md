# A delete that was refused had dropped the run's checkpoints

- **Found by** an independent tester (a model). Script: unfinished_delete_drops_checkpoints.py.
- **Showed as** a resume from the start, after a DELETE that got 503 and wasn't repeated.
- **Cause.** `Run::stop_saving` dropped the quick checkpoints, and the call then failed because the run was in use.
- **Fix.** It only stops the writes. The run is erased in the same call unless a write of its detail is under way, and the copies go only with the record. With no repeat within 30 s, storing begins again.
- **Tests.** `Preserving.ADeleteThatIsRefusedAndNotRepeatedDropsNothing`.
- **Cost.** None.
