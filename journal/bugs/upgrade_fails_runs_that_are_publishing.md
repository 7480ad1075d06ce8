# After an upgrade, a run failed on its own output

- **Found by** an independent tester (a model). Scripts: upgrade_fails_runs_that_are_publishing.py, restored_run_refuses_its_output_after_upgrade.py.
- **Showed as** "it exists already", for runs whose outputs were appearing as the old build stopped, or that a backup from before the upgrade brought back.
- **Cause.** Such a run starts again, and its receipts, marks and claims held the old build's hash.
- **Fix.** An output with the run's own mark, from any build, counts if it has the new draft's bytes. On S3 the coordinator reads it, and compares MD5s with the ETags of the draft's parts. A Zarr store that the old build had only begun is removed first.
  Release 0.4.0 marked nothing in a folder. So a run without landmarks, as it submitted them, also takes an unmarked output of the cluster's account with those very bytes. So does a local run.
- **Tests.** `OutputsOfTwoBuilds` in `tests/s3`, and `OutputTest.OnlyARunOfTheReleaseThatSignedNothingTakesAnUnsignedOutputForItsOwn`. Two tests demanded that any other build be refused. One now demands that for other bytes, and both that equal ones pass.
- **Cost.** Such an output is read again, on S3 through the coordinator, and twice if its run has several.
- **Left.** Other bytes are refused, since the user may already rely on the first. So is an output on a server whose ETags aren't MD5s, as with keys of a KMS.
