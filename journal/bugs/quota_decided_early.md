# Early checks had the last word on the quota

- **Found by** an independent tester (a model), with `streamed_upload_ignores_quota`, `equal_copy_is_refused_for_quota`, `held_upload_cannot_be_extended` and `key_retry_refused_once_inputs_are_collected`.
- **Symptom.** Bytes that were sent ahead passed any quota. Bytes that their user held already, and repeated keys, were refused.
- **Cause.** Only the API weighed bytes, by whether they were missing from the store or had to be copied. The scheduler weighed none.
- **Fix.** The scheduler looks at the key, and then weighs the chunks that its count for that user lacks. Early checks ask it the same question, and leave out runs that may be repeats. A stream and a copy ask whenever they have grown by an eighth.
- **Test.** `tests/cluster/test_quota_and_keys.py`, `Quota.TheCommitWeighsOnlyChunksThatAreNewToTheirOwner`, and the slow cases of `tests/known_issues/test_collected_inputs.py`, which must now pass.
- **Cost.** A copy that doesn't fit is refused only once it has filled the quota. A small submission that would cross the quota is refused, where it passed.

One early check is stricter than the commit: a copy above both the whole quota and 1 GiB is refused unread, though equal chunks might have made it fit. Otherwise that slip would take many minutes to show.

The commit doesn't charge. The next count would be the first to free a finished run's inputs or a deleted upload, so a user who works in turns within her quota would be refused. A new scheduler has the users' bytes but not their chunks until its first count, and meanwhile refuses only what can't fit either way.

`Quota.StopsNewRunsOfAUserWhoIsOverItButNotARepeatedKey` had a quota of 2,000 bytes, less than a graph's one block. Its numbers are now blocks, and its margins still one byte.

[Two ways past the quota](ways_past_the_quota.md) are still open.
