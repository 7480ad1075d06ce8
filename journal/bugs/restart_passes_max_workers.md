# Restarts passed `max_workers`

**Found by** an independent tester (a model): restart_passes_max_workers.

**How it showed.** Each restart of the cluster let one more of a user's runs start beyond their limit.

**Cause.** A waiting restart held no workers, so a queued run took its allowance. Restarts weren't checked against the limit at all.

**Fix.** A waiting restart's last width counts against its user's queued runs. A restart stays within what its user has left, and waits if it can't.

**Test.** `Width.ARestartKeepsItsPartOfItsUsersMostWorkers` and `Width.ARestartWidensNoFurtherThanItsUsersMostWorkers`.

**Cost.** For a user at their limit, a restart may wait for their other runs: if the limit was lowered, or if it now needs more workers for their memory.
