# One copy took all of a coordinator's memory

- **Found by** an independent tester (a model), with `copy_within_quota_exhausts_coordinator`.
- **Symptom.** Copying 147 GiB whose chunks span the first axis took over 8 GiB.
- **Cause.** Each task of 32 MiB had the hashes of all tiles, and all tasks were made at once.
- **Fix.** Tasks are made in batches of 16 MiB of hashes, and pinning takes its memory from a budget.
- **Test.** `Pinning.ACopyWhoseTilesSpanTheFirstAxisHoldsFewOfItsTasksAtOnce`.
- **Cost.** Workers wait for each other between batches. Each task of such a copy still reads every tile, so it stays very slow.
