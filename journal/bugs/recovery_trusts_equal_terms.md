# A recovery took equal terms for equal entries

- **Found by** a model, by reasoning, and reproduced by another. No release has this rule.
- **Showed as** a confirmed change that was only in `etcd/replaced`, with no warning. `recover` was killed between exchanging its copy and noting that, and was run again. The others had confirmed the change [in their last seconds](recovery_outranks_the_last_seconds.md).
- **Cause.** The first command's etcd had led the next term, which the others had used too. So its entries covered their change's term and index. A disk that goes back and leads a term again does the same, as `EtcdLog.ContinuesAnEarlierCopy` shows with real logs.
- **Fix.** Each voter also tells the checksums of its last 32 changes, and the command notes its own log's. A change in whose place that log has anything else counts as lacking. The command now erases tokens and damaged records 1,024 at a time, so that its own entries don't push the others out of that list.
- **Tests.** `test_a_recovery_that_was_killed_and_repeated`, `History.ARecoveryYieldsToAChangeInWhosePlace`, `EtcdLog.ContinuesAnEarlierCopy`.
- **Limit.** A difference that lies more than 32 changes back is judged by terms. Only [a leader that was reverted while it ran](../extra-voter.md#a-leaders-snapshot) gets that far, and the known issues say not to recover from it.

| Option, only reasoned about | Why not |
| --- | --- |
| Note the new history before the exchange | A kill between the two would leave the old log under a tentative history, and no other recovery would yield to its changes. |
| A disk that is marked as old yields to every sound one | A reverted disk that nobody has reached isn't marked. |
