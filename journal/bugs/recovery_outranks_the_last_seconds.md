# A recovery outranks the others' last seconds (open)

- **Found by** a model, by reasoning, and reproduced by another. The rule is 0.4.1's too.
- **Shows as** a confirmed change that is only in `etcd/replaced`, with no warning. `recover` runs, against the manual, while the others serve beyond a cut. They confirm the change, and stop within three of their ticks after the recovered machine did.
- **Cause.** [Two ticks count as heard](../recovery-without-clocks.md), since machines that stop together haven't saved each other's last marks. The disks are the same as if the change had come before the command, which gives it up by design.
- **Test,** expected to fail: `test_recovery_beyond_a_cut_outranks_the_others_last_seconds`.

| Option, only reasoned about | Why not |
| --- | --- |
| The command lasts five seconds | Paused machines don't tick, as in the test. |
| Yield to any log entry that the disk lacks | It is exact, so a fix exists. But a stop under load nearly always leaves such entries, so most recoveries beside a surviving disk would take two commands, by chance, and the manual's steps of every release would hang. |
| Keep such a disk's records in `etcd/differed` | The change is still not served, and most such recoveries would stop collection. |
