# Stalls: where the main job's time went

## The problem

`tidewell` ran at 0.74 times MPI over shared memory, and its first run was slower than its second. [cores.md](cores.md) blamed
the order of passes over memory. Whole runs vary by 10 to 30%, which hides a gain of 3%, so the leader was made to note the time
of each decision, and workers the steps of starting. That code, and every option that lost, is in `alternatives/sweep.patch`, which
applies to `96d8c53`. Unless a line says otherwise, figures are for 64 workers on an otherwise idle virtual machine of 32 cores.

An undisturbed run's median iteration took 89 to 91 µs, near the 86 that MPI averaged on another day. Two stalls took much of the rest.

## The table of descriptors

A cluster's first run took 65 to 95 ms from the scheduler's order to its first iteration, and later runs 3 or 4. I expected
handshakes and page faults. A profile by tens of milliseconds showed two stretches of about 20 ms in which no process ran at all.
When a process with threads outgrows its table of descriptors, at 64, 128 and so on, Linux makes it wait for an RCU grace period.
The coordinator and the worker that gathers the output both have that many connections.

Each process now grows its table to 4,096 before it has threads. With 60 workers on 30 cores of a shared machine, that start fell
from 53 ms in one run to 16 in two; a third, beside other work, took 47. I didn't trace the kernel: the evidence is the idle
stretches and the cure.

## Leaving a core for too long

In four of six runs, workers lost a core one to three times. Those runs' median iterations took 111 to 130 µs. A worker kept off a
lost core for a second, which is longer than the job, and all waited for the core that it crowded. It now comes back after 25 ms,
and stays away four times as long after each further loss, up to the second. Neither number was tuned.

Milliseconds from submit to downloaded result, as medians with ranges, over three alternating turns:

| This change alone | Runs | A second | Growing from 25 ms |
| --- | --- | --- | --- |
| One busy process for 40 ms of the run | 12 | 757 (691–875) | 636 (584–734) |
| Nothing else | 48 | 613 (538–865) | 595 (537–681) |
| Of those, runs over 700 ms | | 10 | 0 |
| A cluster's first run | 3 | 836 (812–1,001) | 944 (890–958) |

It cuts off the slow runs, and leaves the median within the noise. The last row is worse, on three samples.

| Both changes | Runs | Before | After |
| --- | --- | --- | --- |
| `tidewell`, a cluster's first run | 12 | 952 (833–1,186) | 860 (828–1,085) |
| `tidewell`, seen | 36 | 634 (536–816) | 597 (553–784) |
| The same beside four busy loops | 12 | 990 (909–1,212) | 934 (849–1,123) |
| `cg`, seen | 6 | 627 (563–731) | 629 (595–685) |
| `beam`, seen | 6 | 78 (74–88) | 78 (74–89) |
| `pipeline`, seen | 6 | 207 (192–212) | 215 (181–236) |
| `sparse limit=150`, seen | 6 | 954 (895–1,028) | 980 (861–1,025) |
| `powerlaw`, seen | 6 | 388 (353–418) | 406 (369–439) |
| `unpinned`, seen | 6 | 96 (85–109) | 106 (96–112) |

Both commits gave the same bits. The other workloads' ranges overlap, though four medians are 3 to 10% worse.

## What lost

These switches changed at random every 32 iterations within a run, and neighbouring stretches were compared. Figures are changes
in time, in percent, with standard errors of 0.3 to 1.

| Option | `tidewell` | `barrier` | `cg` |
| --- | --- | --- | --- |
| Yield every 100 µs, not 20 | -2.3, -2.2 | -2.1 | -2.6 |
| Yield every 6 µs | +9.1 | +30.5 | +2.9 |
| An idle core goes back to the lower worker, which relays | -1.5, +0.1 | -2.9 | -0.5 |
| Fetch a ring's next lines for writing | -0.1 | -1.5 | -0.3 |
| Fetch the board's flag before sending | -0.7 | -0.1 | +1.0 |
| Pause four times a look | -0.4 | +0.5 | -0.1 |
| Look at silent rings less often | +0.1 | +0.2 | +1.1 |

The first is real, but beside other work, with 32 workers on 16 cores, 60 µs cost 4% and 200 µs cost 14%. With 60 on 30, 200 µs cost 41%.

Options that change the plan were drawn for each run. Figures are changes in execute time, with a standard error of 2.7, or 0.5 in the
last column.

| Option | `tidewell steps=1` | 2,048 columns, 32 workers | Two workers on one core |
| --- | --- | --- | --- |
| The update of x joins that of p | +5.1 | | -3.1 |
| The same, row by row | | -2.7 | -3.8 |
| The same, and later blocks backwards | +3.6 | -3.6 | -3.6 |
| Every other block backwards, alone | | +0.9 | 0.0 |
| Radix 8 | -2.4 | | |

So the order of passes was a wrong guess for the main job. With 2,048 columns, the third row's median iteration was 8.8% shorter,
at an error of 4.2, which deserves more samples. Over a network, joining would also put work after a wait that now hides it.

| Also tried, on a shared machine | Result |
| --- | --- |
| Touching a ring's pages when it is made | Connecting took 37 to 48 ms, against 10 to 15, and the first iterations were not clearly quicker |
| No `malloc_trim` after a run | The long gaps in the next run stayed |
| Fetching nodes ahead in the compiler's walks | Partitioning took 67 to 69 ms, against 69 to 100; the best times were equal |
| 4 threads for lowering, not 20, since they share 4 arenas | 2 to 11 ms less at the median in five pairs, and 32 in one; the best times were no better |

A first sweep was void: the host gave the machine's processors to others for up to 28% of the time, and runs took many times as long.

## What is left

The job still misses MPI's rate. Two workers on one core spend 34 µs an iteration: about 12 in four switches, 10 in generated code
and 9 in the runtime. Gaps of over 0.5 ms come to 20 to 75 ms in an undisturbed run, and I didn't find their cause. After the last
iteration, gathering, storing, committing and downloading take 40 to 50 ms, with no one step over a quarter of it. A new graph's
0.2 s is as [overhead.md](overhead.md) left it.
