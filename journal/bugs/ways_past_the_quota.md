# Two ways past the quota

Both are open. They were found by reading, and listed as known issues. Neither loses data or changes an answer.

## Chunks that nothing names

They count for nobody during their hour. A node that is short of room frees the large ones once their sender has been quiet for a minute. The test is `tests/known_issues/test_unclaimed_chunks.py`.

**Failed attempt.** The coordinator kept, for each user, the chunks that she had sent and no request had named, and had the scheduler weigh those before it took more. That test then passed, but two others failed.
One sends ahead past the quota, and expects the refusal only of the request that names the chunks. The other shows a real fault: a repeated key no longer gave its run, since the quota refused the chunks before the key was looked at. `/v1/chunks` can't know what they are for.
It would also charge, for an hour, a user who has given an upload up and has nothing to delete, or who names her chunks at another coordinator. It was undone.

**Left to try.** The storage nodes know each sender's unnamed chunks, and could drop the oldest. A mistake there would lose an upload under way.

## A run that logs quickly

With a quota of 8 MiB, two workers that log 32 KiB an iteration stored 32 MiB in each of ten runs. With values of 1 MiB it was 9 MiB. The test is `test_run_that_logs_quickly_passes_its_quota_by_far`.

**Failed attempt.** The first guess was the 600 ms in which a failed run goes on to a last checkpoint. So the scheduler let the workers go once the log was 4 MiB past the quota. Ten runs then stopped at 8 MiB, but five more at 32 MiB as before.
The likely cause is that values wait for the slowest worker's report, and then enter the log at once.

**Why it stays.** The log could be cut at the quota, but a checkpoint needs all values before it, so the run would have to do without its last one. With `checkpoint_every=0` that would lose all its work, to save 0.03% of the default quota. The attempt had that fault too, and was undone.
