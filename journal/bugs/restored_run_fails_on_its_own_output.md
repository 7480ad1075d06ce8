# A restored run failed on its own output

- **Found by** an independent tester (a model). Test: `test_restored_run_fails_on_its_own_output`, as it was called.
- **Showed as** "it exists already", for a run that had succeeded after the backup.
- **Cause.** Its receipt went with its draft. Outputs on S3 bear their claim, and had no such fault.
- **Fix.** An output in a folder bears its run and build in the extended attribute `user.loomsplit`. With that mark and the new draft's bytes, it counts as published.
- **Test.** `test_a_restored_run_knows_its_own_output` and `OutputTest.ARestoredRunKnowsItsOwnOutputIfThatHasItsBytes`.
- **Cost.** It is read once more. Without extended attributes, as on NFS 3, the run still fails, resumably.
- **Rejected.** Equal bytes alone would let two runs succeed with one path.
