# Uploads expired by a stale age

- **Found by** an independent tester (a model). Scripts: upload_expires_early_by_wrong_clock.py, expired_uploads_fill_store.py, same_upload_from_many_jobs_fails.py.
- **Showed as** uploads that ended up to two minutes early where a clock was ahead; a store full of expired uploads that nobody could see or delete; and `Unavailable` for many jobs that uploaded one array.
- **Cause.** Expiry used the cluster's age as last saved, with a minute added. Since that was unsure, the data stayed a further day, outside every quota.
  Each upload of an array also gave its record a new expiry, so all others under way conflicted with it.
- **Fix.** The age comes from the scheduler. Each pass over the store erases what has expired, and until then it counts as its owner's.
  An expiry has 1% to spare, or a minute if that is less, and stays as it is while it covers what is asked.
- **A trap.** Erasing straight in etcd, as before, would contradict the scheduler's memory of its recent writes, and refuse the same array for minutes. So the erasure goes through the scheduler.
- **Tests.** The last three of `UploadsTest`, and `tests/cluster/test_upload_lifetimes.py`.
- **Cost.** Making or listing uploads asks the scheduler once more. An upload outlasts its date by the time that the cluster had no scheduler, and by up to a minute for each election.
