# Saved values that waited passed the quota

- **Found by** an independent tester (a model), with `waiting_saved_values_pass_the_quota`.
- **Symptom.** A run saved many times its quota, while `stored_bytes` stayed near 0.
- **Cause.** Each count replaced the scheduler's sum by that of the stored details, which lack values that wait for an earlier loop.
- **Fix.** The scheduler lists those chunks by user, and the count includes them.
- **Test.** `test_saved_values_that_wait_for_an_earlier_loop_stay_counted`, in `tests/cluster/test_quota_and_keys.py`.
- **Cost.** None.
