# Quotas are off after an election

- **Found by** an independent tester (a model). Script: quota_is_off_after_an_election.py.
- **Shows as** uploads that are taken from a user who is over the quota, just after a coordinator restarts.
- **Cause.** Users' stored bytes are only in the scheduler's memory, and a missing count is taken for 0 until the first pass over the store.
- **Fix.** Each pass's counts go to etcd, under `scheduler/usage/`, and a new scheduler starts from them. Making requests wait for the first pass would have broken the 10 s of a failover.
- **Costs** one small record for each user with data, written when a pass finds it changed. A cluster that has just been upgraded has none until its first pass.
- **Test.** `test_a_new_scheduler_knows_what_users_have_stored`.
