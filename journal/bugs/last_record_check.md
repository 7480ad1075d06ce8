# The last check of a record under faults (two violations, open)

**Run by** an independent tester (a model) on f0008ba, with another's harness and judge. The only later change to the cluster's code narrows when a reservation is given up.

It had 14 clusters, 6,960 runs and 488 faults. Of 703 restarted runs, 548 lost an attempt to a fault. Of 951 long runs, 825 were on several machines. Two clusters had 64 one-worker machines as network namespaces.
No answer was wrong, and no confirmed data was lost.

| Seen | Likely cause |
| --- | --- |
| A scheduler's crash restarted a run, and did again in 1 of 16 adoptions. Both went on within 3 s, from a checkpoint that was 0.1 s old. | The run had been stopped to be set aside, and the move wasn't yet on record. That isn't proven. It would be the known issue of a run between attempts. |
| A run of 95,596 operations stalled for 40 s through four faults, against a bound of 21 s. | It was being compiled on crowded cores, which is a known issue. |
| 113 more stalls passed their stated times, within the judge's slack of 5 to 40 s. | The cores were over 90% busy. So this check doesn't confirm those times. |
| Seven restarts after orderly stops began before the latest quick checkpoint. The judge excuses that. | In the two that were read, it had been taken after the stop began, and isn't waited for. |

No fix was tried for these.
