# Limits that were set before `user add` vanished

- **Found by** an independent tester (a model), with `limits_set_ahead_are_dropped`.
- **Symptom.** That happened if the name had ever been removed.
- **Cause.** A newcomer lost the name's limits, whenever they had been set.
- **Fix.** Setting limits writes `api/limited/NAME` in the same transaction, and a removal erases it. A newcomer keeps limits that have it.
- **Test.** The last test of `tests/cluster/test_quota_and_keys.py`.
- **Cost.** One small record for each such name.

Dropping the limits at the removal would have freed the removed user's remaining runs of them.
