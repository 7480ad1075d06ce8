# The timeline of a lost or leaving machine

## The problem

A loop with 2 GiB of state ran on four machines of one core (network namespaces, with TLS). Every 20 s one was killed, or got SIGTERM, and came back 5 s later.
It made 19% and 62% useful work, where the aims were 60% and 80%. On 64 machines, checkpoints alone cost 5.5 to 7.6%, and one loss had 22 s at risk.
The host was crowded throughout: up to 30% of its time was stolen, and other programs shared the cores.

## Timelines

Seconds on three machines, with 683 MiB each. The limits follow from [a bare program](keeping-up.md#the-limit).

| After SIGTERM | Before | Now | Limit |
| --- | --- | --- | --- |
| The loop reaches a checkpoint, and copies it | 0.5 | 0.5 | 0.3 |
| It goes to partners, while the run waits | 3.8 | 4.1 to 4.4 | 1.3 |
| The next attempt is placed and recorded | 0.01 | 0.01 | |
| The new machine loads | 2.0 | 0.3 | 0.2 |
| Work before the loop, and a first iteration | 0.8 | not timed again | 0.3 |
| A second checkpoint, so that the machine may go | 3.7, of which the run lost about 2.5 | none | |
| The machine has gone after | 11, or was killed after 15 | 4.5 to 5.4 | |

The two columns are from different runs, and the second had 25% of its time stolen.

| After a kill | Seconds |
| --- | --- |
| Noticed, placed and recorded | 0.01 |
| Survivors load; the new machine loads | 0.25; 2.7 |
| A fresh checkpoint, 2 s later, since two pieces have one copy | 4.0, of which the run loses 2.5 |
| Each further one, about 10 s apart | The same |
| Work done again | About 6 |

A profile of one transfer of 512 MiB out and in gives 1.7 processor seconds: 0.68 in the kernel's TCP, 0.52 in AES (OpenSSL 3.0 makes 2.6 GB/s here), 0.4 in copies, and 0.1 else.
Only about 0.25 s of the copies are ours to save. So I expected the path of the bytes to be the lever, and it isn't: the number of transfers is.

**Neither aim can be met on such machines.** Three of them make about 83% of four. With *C* = 1.9 s and a restart of 1.5 s, kills leave a third. A move of 2 s would leave 75%, and going back to four machines costs a second move.

## A stand-in

A leaving machine's pieces had one other holder. So the new machine fetched them, and a whole further checkpoint was taken only to have two copies again.

| Option | Verdict |
| --- | --- |
| The last checkpoint skips the partners | Only reasoned about. It saves about as much. But a crash in the next seconds goes back a whole interval, and the old checkpoint must stay beside two newer ones, for which no room is booked. |
| The leaving machine sends to a spare, and then to its partner | Built first. Its second send began only after 2.2 to 2.5 s, and one survivor took in two pieces. That stage took 4.5 and 5.0 s, and one run made 63%. |
| **The spare takes its place in the ring, and it sends to both at once** | Chosen. Each core then handles two pieces. The spare inherits the rank, since it has the copy. |

Without a spare, a machine of the run stands in. If none has the room, or a second machine is stopped meanwhile, the next attempt takes a checkpoint after 2 s.
It used to be asked for one, and in one timeline none came and the machine stayed until it was killed. Probably the wish had reached the leader before its attempt did.

Three notices in each run of 60 s, by turns, with every logged value checked:

| | Useful work | The machine had gone after |
| --- | --- | --- |
| Before | 37, 29, 49% | 9.6 s or more; four of nine were killed at 15 s |
| Now | 57, 78, 71% | 3.5 to 5.0 s |

Only the last pair had under 3% of its time stolen. The 78% is flattered, as its host sped up after the base rate was taken. The two changes weren't timed apart.
Kills gain nothing from this: one run of 120 s made 12%, on a busier host than that of the 19%.

## 22 s at risk

A checkpoint may cost 0.65 s, which is 5% of 13 s. Anything beyond is earned at 1%, so each hundredth of a second puts the next off by a second. And it counted twice: as a debt for the last one, and in the price of the next.
A cost of 0.7 s thus gave 23 s, and on 64 machines they cost 0.7 to 1.0. That run's logs are gone, so this is an inference. The debt is now earned at 5%. A price that stays over 0.65 s still widens the interval, as the manual says.

## What 64 machines allow

Each sends 58 MB. That is 0.26 s of a link of 220 MB/s, or 2% of 13 s. But those links carried only 39 MB/s to one machine while all sent, which is 1.5 s.
[Pacing gains nothing](checkpoint-costs.md#pacing-tried-again), and a lossless code would save about an eighth of such doubles. For 95%, a checkpoint must cost under 0.4 s: at 0.75 s no interval will do.

`bench.losses` took the mean pace against the median lap's, which counts any stall of a host as a checkpoint's cost. It now compares each checkpoint with the seconds around it.

A machine's partner is its neighbour in the grid, and a link carried 97 MB/s to all against 39 to one. So I guessed that the run queues behind the copy on that one link, and sent it to a machine that its rank doesn't talk to
([the edits](alternatives/far-partners.patch)). One run on 64 machines took a checkpoint every 5 s, near and far and in writes of three sizes by turns.
**It didn't test the guess.** At that size the plan lists every rank as a peer, so no partner was far. A smaller rehearsal had listed nine. The rule needs the peers of the main loop alone, and isn't in the product.

| Writes of | Iterations a second until the next checkpoint |
| --- | --- |
| 1 MiB, as by default (16 laps) | 10.8 to 20.1, mean 13.8 |
| 256 KiB (7) | 11.8 to 20.6, mean 14.0 |
| 4 MiB (7) | 11.1 to 15.2, mean 13.2 |

Those differences are within the drift. The benchmark could time 14 of the 32 checkpoints, which counted after 2.3 to 3.6 s. They cost from -1.4 to 0.8 s, with a median of 0.44 and a mean of 0.19.
The median is 3.4% of 13 s. So the earlier figures may have been too high, but 3% isn't shown.
