# What a loss and a checkpoint really spend their time on

## The problem

A loop with 2 GiB on four machines of four cores, with a spare and a loss every 20 s, did 52 to 57% useful work, where the aim is 70. On [64 machines](where-the-time-goes.md) with 384 MiB each, a checkpoint cost 3.3 s, and the aim of 95% at one loss in ten minutes was far off.

## The limit

A machine needs 1.1 processor seconds to send and receive 512 MiB [in TLS](streams.md), so *C* is at least 0.3 s on four cores. With faults 20 s apart, the best interval then loses 17%, and a transfer and a restart another 5.
The benchmark's first loss comes after 10 s, before any fault has given a reason for a checkpoint. That takes a further 10 of its 80 s. **So the limit is about 78% from the second loss on, and 68% in all,** with a few points of luck, since the losses are evenly spaced.

## What the profile showed

In namespaces, with teams, by `perf`. The cipher was only the third largest part of a checkpoint.

| Part | Cause | Change |
| --- | --- | --- |
| Zeroing fresh pages, in most checkpoints | [Teams threw their spare copies away.](bugs/teams_never_reuse_their_copies.md) That is as old as teams, so it is no regression. | They keep them. |
| Timers in the kernel, over twice the cipher's time | BBR paces each packet, and a virtual machine pays for each timer. | Checkpoints travel under Reno. The size of their writes already bounds the queue. |
| Intervals of 8 s, where 4 is best | The price held the fresh pages of the first two checkpoints, which no interval saves. Their pause had no discount at all. | Both parts are discounted, down to the usual price. |
| A restart's half-idle read | Calls of 512 KiB, in which the two ends took turns, and three copies of the state | Reads grow to 4 MiB while each takes under 25 ms. A rank uses its own copy where it lies, or fetches a whole one into memory that its next checkpoint reuses. The team makes the last copy. |

## Measured

On 32 idle EPYC cores. Each figure is one run, with all the other changes in, and Reno set on the routes.

| | BBR | Reno |
| --- | --- | --- |
| A warm checkpoint costs; counts after | 0.75 s; 1.4 s | **0.40 s; 0.9 s** |
| Processor seconds in 11 s of checkpoints: the kernel apart from copies; OpenSSL | 39; 13 | 19; 12 |
| Iterating after a loss | 1.1 s | 0.8 s |

With everything in, three runs of 80 s gave these. The older figures are from another such machine, and not by turns.

| | Before | Now |
| --- | --- | --- |
| Useful time | 52, 55, 57% | **58, 61, 71%** |
| From the second loss on | 57, 63, 64% | 67, 74, 83% |

**So the aim of 70% is missed in two runs of three.** The pace that these are shares of is timed for 5 s, and was 12.1 to 13.6 iterations a second; the best share had the lowest. All three made 750 to 822 iterations.
The first loss costs 12 to 14 s. A later one is noticed in 0.1 s, iterates after 0.6 to 0.8, and is back where it was after 1.4 to 5.4. Checkpoints come every 4 to 5 s.

The spare copies, the price and the restart weren't timed one by one. With two machines on four shared cores, zeroing took 7 to 12 processor seconds in 13 s of checkpoints, and OpenSSL 4 to 5.

## Full links

Under BBR, 24 connections to the store [starved each other](bugs/starved_connection_fails_a_write.md) on a link of 100 Mbit/s. Each row has three runs, on a busy host.

| The store's connections | Packets lost | The longest standstill; 4 s ends one |
| --- | --- | --- |
| BBR | 8 to 12% | 0.7, 1.2, 1.9 s |
| Reno from the start | 1.2 to 1.4% | 0.13, 0.17, 0.28 s |
| **Reno once they lose 2% behind a queue** | 2.9 to 4.5% | 0.22, 0.24, 0.64 s |

Reno from the start lost by reasoning: nothing bounds a write to the store as it does one to a partner, so it would fill a deep queue in front of the run's sums.

## Moves

A move paused until every share had a second copy. Now a run whose checkpoints cost over 0.25 s only puts the last on record, and the next attempt reads it from where it was taken. The one before stays, so a fault costs what it would have without the move.
That needs room for two more copies, and no holder that is drained or stopping. The pause is then the newcomer's read, and a fresh checkpoint follows while the run computes.
The simulator's states are too small to get there. With the bound taken out, all its seeds passed. Sending the paused checkpoint in the background was only reasoned about: it would share the leaver's link with the read that all wait for.

## The 64 machines

`bench.losses` reckoned one loss in ten minutes with the intervals and the work at risk of one a minute. With the scheduler's interval for that rate, the same measurements give **87%, where it said 81.** It now prints both. Neither has durable checkpoints.
These options are reckoned in that way, from *C* = 3.3 s, a transfer of 8.8 s and a stall of 7.5 s.

| Option | Useful | Verdict |
| --- | --- | --- |
| Send only what has changed | 87% | The state is CG's three vectors, which all change in each iteration. What a loop only reads is in no checkpoint. |
| Send only while the machine waits: at best *C* = 1 s, and a transfer of 26 s | 89% | The slowest machine waits for a third of the time, and that is when its sums need the link. [Pacing](checkpoint-costs.md) never gained on real machines, and a gentle transfer there once cost 9 s. |
| Halve *C* and the transfer, by less processor time or without the slowest machines | 91% | Tried, as above, on the guess that the cost follows the slowest machine's cores. |
| [Replay the lost share](useful-time.md) | 92 to 93% | It needs attempts that outlive a member, and still misses. |
| *C* = 0.5 s; 0.2 s, with a stall of 6 s | 93.5%; 94.8% | **So no checkpoint that needs 8.8 s on its link gives 95%.** |

**On 64 other machines, with links of 25 to 45 MB/s, no gain was seen.** With one cut each, the old and the new build both fell from about 4 iterations a second to 3, and their checkpoints counted after 9 to 17 s. The cut cost the new one a single attempt, and the old one two. Neither had taken a checkpoint in its first 54 s.

Two other things seen on the earlier ones were as designed. A wide run's first checkpoint is due after Young's 62 s, and counts 9 s later. At 40 s it would cost 1.2 s more, and save 1.5 in expectation, and shorter runs would pay for nothing.
And `work_at_risk` counts no checkpoint that one more loss could take. So until a weakened one is mended, it is all the work since the last durable one, which fits the 232 s. It now stops at an older quick one that is still held twice.

## Wrong guesses

- **That BBR's pacing was no longer worth avoiding,** as [streams.md](streams.md) says from machines of one core.
- **That losses alone tell a bad link.** Going back to BBR at 2% put nearly all connections there on a full link. The queue tells the two apart.

## Next

- A newcomer's first two checkpoints still touch fresh pages, and all wait for it. A spare could touch them while it is idle.
- A newcomer that has fetched a whole copy could count as its second holder.
- [Work before the loop](alternatives/saved-set-up.patch) is still done again. That patch changes what the largest runs' checkpoints mean.
