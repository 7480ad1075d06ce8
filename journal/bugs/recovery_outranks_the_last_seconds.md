# A recovery outranked the others' last seconds

- **Found by** a model, by reasoning, and reproduced by another. The rule is 0.4.1's too.
- **Showed as** a confirmed change that was only in `etcd/replaced`, with no warning. `recover` ran while the others served beyond a cut. They confirmed the change, and stopped within three of their ticks after the recovered machine did.
- **Cause.** [Two ticks count as heard](../recovery-without-clocks.md), since machines that stop together haven't saved each other's last marks.
- **Fix.** Each voter tells the term and index of the last entry in its log that writes anything but upkeep: elections, keepers' notes, the list of stores, and the scheduler's counters. Unknown keys count, and every command of a user comes with a request's record.
  The command notes where each term ends in its own log. By Raft's matching of logs, that shows whether it has the entry, and so all before it. If not, the recovery yields. Only a repeated command gives up that very entry, and its holder then keeps `etcd/differed`.
- **Tests.** `test_a_recovery_beyond_a_cut_yields_to_the_others_last_seconds`, `test_only_a_second_command_gives_up`, `History.ARecoveryYieldsToEachChange`, `History.OfTwoRecoveriesTheOneWithMore`, `EtcdLog.TellsUsersChangesFromUpkeep`.
- **Cost.** No disk knows whether its last change was confirmed. So a recovery also yields to one that was under way at the stop, or to a run's progress. Three tests' setups now wait until the disk that they recover from has their last write.
- **Limits.** Release 0.4.1 tells no such entry, and its command notes no log, so beside it only marks count. Equal terms and indices [weren't enough](recovery_trusts_equal_terms.md).

| Option, only reasoned about | Why not |
| --- | --- |
| The command lasts five seconds | Paused machines don't tick, as in the test. |
| Yield to any log entry that the disk lacks | The scheduler's beat never rests, so most recoveries beside a surviving disk would take two commands. |
| Yield only to entries known to be committed | The index on disk lags behind what was confirmed. |
| Compare only the logs' ends | A later term's election would hide a change that a still later leader committed. |
| Keep such a disk's records in `etcd/differed` | The change is still not served. |
