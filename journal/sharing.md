# Runs that share workers

## The problem

On one busy machine, 2, 4, 8 and 16 full `tidewell` runs at once gave 1.20, 1.30, 0.71 and 0.29 times the throughput of one
([scale.md](scale.md)). Figures here are from 64 workers on an otherwise idle virtual machine of 32 AMD EPYC cores, with
1 MiB of L2 each, unless they say otherwise. Its host has other tenants, and one setting varies by 25% or more.

## The cause

Microseconds for each iteration of all runs together, with `steps=1`: the median and range of three.

| | 1 at once | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| As it was: 380 KB a run on each worker | 176 (148-204) | 165 (123-177) | 220 (215-228) | 349 (337-372) |
| With no checkpoints | | | | 319 (293-342) |
| With `columns=8`: 34 KB, and as many tasks | 176 (174-211) | 115 (104-135) | | 104 (100-133) |

So it is the caches, and checkpoints are about a tenth. A profile on a busy machine agreed: the generated code alone took 11, 17,
31 and 38 µs an iteration at 1, 4, 8 and 16. The fair share made it as bad as it could be, since the run that has computed
least is the one that left the cache longest ago. The machine has no hardware counters, so misses weren't counted.

## Options

| Option | Result |
| --- | --- |
| Fewer slots | The earlier remedy. It makes runs queue, and one number can't suit local and wide runs together. |
| The oldest run first | Not built. With two workers on a core, each finishes all its ready work before it yields, so all runs would still advance in step. |
| Turns by each worker's own count of time used | Not built. The counts drift apart, and a run moves only if all its workers pick it. |
| **Turns by the machine's clock and a hash of the run's id** | Chosen. 16 at once took 168 (135-175), 32 took 167 (157-176), and 3 took 131 (127-135). |

Two or four runs a turn, turns of 15 ms in place of 50, and passing a turn on after 0.5 ms in place of 3 all gave medians of
159 to 169, so none of these numbers is delicate. Three limits keep turns from doing harm:

- **Only runs of one width compete.** Otherwise a wide run would have to win against the narrow ones on all its workers at once.
- **Only large runs rest.** The first version rested all. Small runs over TCP then lost their batches (below): 298 against 172.
- **A run that spans machines never rests,** since many must be in flight to hide the network. Most of its workers have only near
  peers, so those with a far one tell the others.

A run may miss many turns in a row, so its heartbeat counts ready tasks as work. The scheduler would otherwise see a stall.

`bench.load sharing --seconds 4 --set runs_per_worker=16`, in three alternating passes, against one at a time:

| | 4 at once | 8 | 16 | `bench tidewell` alone, iterations a second |
| --- | --- | --- | --- | --- |
| Before | 0.93, 1.04, 1.16 | 0.45, 0.48, 0.66 | 0.29 (one pass) | 5,494, 6,824, 8,587 |
| After | 1.36, 1.17, 1.20 | 0.79, 1.11, 1.11 | 0.89, 0.90, 0.95 | 5,358, 8,237, 9,950 |

The host grew quieter from pass to pass, so the last column shows only that no loss is visible. At 16 a run lasts 9 s and takes
checkpoints, which one alone never does. That is the likely reason for the tenth that is still lost; it wasn't confirmed.

## Sockets

Each run's packet was a write of its own, and each slice was followed by an `epoll_wait`. Now ready runs with short slices
go one after another for up to 300 µs, and their packets to one peer leave in one write. Batches form only when runs queue for the
core, so a run alone is untouched. With `columns=8` and `--transport tcp`:

| | 4 at once | 16 |
| --- | --- | --- |
| A write for each packet | 369 (338-397) | 313 (282-320) |
| Batches | **238** (232-296) | **172** (167-210) |

Over shared memory batches gained nothing, so they aren't used there. [light-runs.md](light-runs.md) has separate machines. Polling is
unchanged: with a core for each worker it takes only idle time, and gives way every 20 µs.

## The rule of 0.2.0

**Turns.** On a worker, the ready run that has computed least goes first. Many large runs within one machine would push
each other out of the processor's caches, so those of one width take turns of 50 ms: three at a time, or as many as hold
1 MiB a worker between them. A run that is held up for 3 ms passes its turn on. Runs that span machines take no turns.
When several are ready, their packets to a peer share one write, which delays a packet by about 0.3 ms.
