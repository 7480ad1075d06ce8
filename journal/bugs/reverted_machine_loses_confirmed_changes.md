# A machine that went back with its memory lost confirmed changes

- **Found by** an independent tester (a model). Script: `reverted_machine_loses_confirmed_changes.py`.
- **Showed as** a lost upload and result, and a revoked token that worked, with one peer stale and one away.
- **Cause.** The receipt in `/dev/shm` went back with the disk that it vouched for.
- **Fix.** Receipts are gone. One running peer may vouch instead: see [trustees.md](../trustees.md).
- **Tests.** `test_a_machine_that_goes_back_with_its_memory_does_not_vote`, `Search.AMachineThatVouchesForItselfAfterAStopLosesAWrite`, `acquaintance_test.cpp`.
- **Cost.** With one of three away, a crash of another's supervisor, or a stop of both, now waits for the third. So does any restart with two of five away. A stop takes up to 0.7 s longer beside a silent peer.
- **Left.** [A snapshot of a machine whose etcd is running](snapshot_of_a_running_coordinator.md).
