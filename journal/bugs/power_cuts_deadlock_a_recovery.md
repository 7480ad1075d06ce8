# Power cuts deadlocked a recovery

- **Found by** an independent tester (a model). Script: `power_cuts_deadlock_a_recovery.py`.
- **Showed as** sound coordinators that waited for each other.
- **Cause.** One member had noted work that overtook the recovery, and its fellows hadn't, so they waited for a recovery that waited for that one.
- **Fix.** Nobody waits for a tentative recovery that a member of its own history outranks.
- **Tests.** `History.NobodyWaitsForARecoveryThatOneOfItsFellowsHasOvertaken`. The model has no recoveries.
- **Cost.** None.
- **The script** no longer reaches its trigger. It needs a stopped coordinator to start etcd while no peer answers, which is [the unsafe step](reverted_machine_loses_confirmed_changes.md) of another bug.
