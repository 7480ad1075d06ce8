# Fewer writes, packets and hops between machines

## The problem

On 64 machines every packet costs both ends processor time, and a hop on the critical path about 5 ms ([where-the-time-goes.md](where-the-time-goes.md)). I profiled four programs in network namespaces with TLS,
on four cores of a busy machine, and counted their hops with `rehearse`. That machine's kernel has no `netem`, so **no figure here has a real delay in it.** Links were capped with `tbf`.

## The limits

For one of 64 machines of 4 cores, whose slowest links carry 50 to 100 MB/s, with a sum of 15 ms:

| An iteration of | Bytes sent | Their ms | Sums' ms | What binds |
| --- | --- | --- | --- | --- |
| The main job at a billion points | 0.13 MB | 2 | 15 with a forecast | The slowest machine's arithmetic |
| `implicit_heat` | 1.15 MB | 12 to 23 | 15 with a forecast | Both, so they must overlap |
| `hub_ranks` | 16 MB, which is the least | 160 to 320 | 30 | The links. It ran at 1.08 times this limit already. |
| `drifting_charges` | 143 MB: terms 21, rows 36, between slabs and tiles 48, halos 38 | 1,400 to 2,900 | 16 among all | The links |

So only the second could double by its plan. The last two can do so only if the slowest machines are left out.

## What each change gains

| Found | Change | Alone |
| --- | --- | --- |
| Each TLS record was a system call. `MSG_MORE` didn't join them, since an acknowledgement sends what waits. | Records are sealed into one buffer, 128 KiB at a time. Consecutive packets for a peer share a write. | Two halos of 74 kB left in 250 µs, for 500. That is a tenth of an iteration of CG on 96³ points, and within its noise here. |
| A forecast's sums lie in a branch, where the choice of control trees didn't look. Reports queued behind halos, and the next `go` waited for them. Its predicates took the default tree, so a hub that had been moved off the halos' links heard them a hop late. | Predicates and control go by the hubs. A report waits for the terms' packet. | See the next table |
| The prediction gave each predicate a packet, and so refused a forecast through a star of 64. | They share one | 4.2 hops to 2.3 |
| Each of a particle's 16 exchanges sent its counts from all to all. | Among 16 machines or more, eight are sorted at once, and short parts share packets. Their entries still take turns. | 9,021 packets a step to 5,371 on 16 machines, and 220 hops to 215. It claims 2.2 GiB for 2.0. |
| The potential was carried in slabs, and went to tiles and back in each step. The search passes a value to all its readers through one site, and couldn't see that the state needs no move. | State that its maker's layout suits keeps that | 143 MB to 128 |
| `hub_ranks` was cut into columns on 8 to 20 machines, even into 16 of its 4. The search priced a lookup that the rows' owners do, and gave empty parts a share of the bytes. | Neither | On 8 namespaces at 50 MB/s, by turns: 1,454 and 1,579 ms to 717 and 646, and 49 MB to 15 |
| A periodic axis in two parts was priced as having one side. | It has two | CG on 96³ points takes four slabs, for 2 by 2 tiles with the same bytes. `implicit_heat` on four: 8.6 hops to 7.8 on slow links, and no change on quick ones. |

`implicit_heat` with a forecast, in `rehearse`:

| Machines, hubs, million points, MB/s | Hops before | After | Packets before | After |
| --- | --- | --- | --- | --- |
| 16, 4, 38, 200 | 8.7 | 6.6 | 156 | 112 |
| 16, 4, 19, 130 | 8.5 | 5.5 | 156 | 112 |
| 64, 8, 19, 100 | 6.9 | 4.5 | 648 | 480 |
| 64, 4, 19, 300, where halos are through in time | 4.4 | 4.4 | 514 | 436 |

CG on 96³ points in four namespaces of one core, by turns with 0.4.1 and MPI, six runs each: 3.2 ms (2.6 to 4.0), for 4.3 (3.7 to 4.6), with the same bits. That is **0.46 of MPI's rate** (0.32 to 0.65), for 0.37 (0.27 to 0.47).
The aim is 0.8, with two cores each, which wasn't timed. The new build has other changes too, and the machine was busy.

## On 64 machines

One run each of `bench.wide --clusters 64x4`, in ms an iteration. The new build also has forecasts and woven passes, so these aren't the gains of this page alone. The aim was twice 0.4.1's rate, and **all three missed it.**

| | 0.4.1 | New | New, with pieces cut by machines' lags |
| --- | --- | --- | --- |
| A sum | 21 | 16 | |
| `implicit_heat` | 149 | 90 | |
| `hub_ranks` | 557 | 558 | 919 |
| `drifting_charges` | 7,241 | Not run | 7,729 |

Uneven pieces cost these two dearly, so such plans now keep even ones, which hasn't run there. With paces of 1 to 0.25 in `rehearse`, the busiest machine sent 16.0 MB for 11.5 in `hub_ranks`, and 60 for 21 in `drifting_charges`.

In the main job's timeline, an iteration took 107 ms on average, and the machine with the longest pass computed for 94 of them. A hub sends its machines the true `beta` a hop before the leader's verdict, which is 45 needless packets.

## How a write stays simple

A socket may take only some of the records. The stream could accept the bytes and keep the rest, but then the link, the poller and [a moving stream](moving-streams.md) would each have to know of a second backlog.
So bytes count as written only when all their records have left. The caller offers them again, as TLS has always required, and nothing above the socket changed.

## Not built

| Option | Why |
| --- | --- |
| Members start on a pass while the head seals and writes | The wire already overlaps the pass, since rims leave first. What is left is the head's own 250 µs: a tenth of the 96³ iteration, and about a fiftieth of one on 64 machines. In the cache, members have fixed shares, so the head's would still be late. |
| Hubs that decide for themselves, for three hops in place of four | On real machines trees of four and six hops were as quick as a star ([separate-machines.md](separate-machines.md)). |
| One exchange for all eight corners | A scatter's terms must come corner by corner, so its rounds can't be shared. And the bytes would stay. |
| One layout for the particles' grid | Slabs would send 117 MB of halos, for 71 of halos and moves. With tiles, nearly all terms would cross. |
| Reno for these links | The same time in sends, in two turns each |

## Wrong guesses

- I took the 96³ target to be the network's. With one core a machine, sending and receiving were 0.36 ms of 2.26, and the passes 1.43, where MPI's whole iteration took about 1.35.
  The stencil's code is sound, and stalls on its leading loads, probably since four ranks overflow the shared cache: one rank alone took 0.6.
- I thought that `go` waited for the leader's halos through a shared task. It waited for a report, in a halo's queue.

## Next

- A periodic axis in two parts still has its halo in the midst of a forecast's pass: 5.8 hops on 8 machines, where about 4 would do.
- With known indices, `hub_ranks` on 16 machines sent 10.7 MB a machine, where 4 would do. Its cuts weigh each place's terms, which shifts the nodes by most of a piece against their edges, so near edges cross too.
- An owner that remakes terms works through a round's whole room, which is four times what `hub_ranks` sends it.
