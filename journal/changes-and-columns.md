# Changes, columns, and the solvers against their limits

Figures are seconds of executing at `large` on 8 virtual machines of 8 cores, one run each, unless they say otherwise. Machines
differ by up to three times, and rows from different clusters compare only roughly.

## What timelines showed

| Solver | Seen | Change | Before, after |
| --- | --- | --- | --- |
| `shortest_paths` | Workers computed for 0.5 s of 8.3, while each machine sent 800 MB | [Only changes travel](#changes) | 9.4; 3.5 and 2.8 |
| `molecular_dynamics`, `amg_cg` | With a window of 1, each step waited 10 to 20 ms for progress to go up and a `go` to come down | A loop that spans machines keeps a window of 2 | 13.1; 9.1 and 8.6. And 11.2; 8.2, with a quicker transport too |
| `als` at `full`, 8 busy cores | The search didn't know that owners make their own terms, so it cut the items' sums by columns and moved 498 MiB a sweep | Prices ask `TermRecipe` | 4.9; 1.4, and 15 MiB |

The second iteration raises the plan's bound by a tenth to a third, and the measured peak of `molecular_dynamics` from 228 to 256 MiB.

## Changes

| Option | Verdict |
| --- | --- |
| Compare packets in the executor | Only reasoned about. Its proof assumes no order among packets, and a difference needs one. |
| Compare them in the transport | Only reasoned about. It can't tell what settles, the plan's memory wouldn't count the copies, and the simulator wouldn't reach it. |
| **Both ends carry the last value as loop state that is never saved, and a parcel has the elements that differ** | Built. Tags give the order, and a restart makes both copies zeros. |

The compiler guesses what settles from how a value is made: minima, maxima, integers, and a `where` that keeps state. A wrong guess costs
three passes over the bytes and a bit for each element, and the prediction still takes the parcel to be a quarter full.

## Sorting

Columnsort needs no new operation, and all its messages have fixed sizes. Stability costs two more sorts, by place. Only the seams between
columns need the last step. Sorting 32 MiB in a loop on 64 workers holds 23 shares and receives 3, against 515 and 63. Its time alone wasn't measured.

I first used it from 1 MiB on. `molecular_dynamics` then took 12.9 s against 9.1, and compiled for 5.5 s: its 4 MiB became messages of 1 KiB,
and the steps after the sort were split too. Now each pair of workers must have 4 KiB, unless memory is short.

## Dropped

| Idea | Why |
| --- | --- |
| A large block at a clamped place, as a `take` | For half of 32 MiB on 16 workers it held 47 MiB, more than the whole array. It stays a listed cliff. |
| A window of 2 for the rounds of an exchange | The power-law scatter took 2.3 s an iteration against 1.8. Its hot owner needs 160 MB, so it stays slower than gathering was (1.0 s on another day). |
| Owners pull `shortest_paths`' terms within a machine | A sixth less processor time, and no less waiting for the result. |
| Each worker of a machine totals a slice of a large table | No gain showed on a busy machine. |
| A price on splitting an inner axis alone | It moved other rows of the table to tiles. Going from slabs to tiles still doubles a small plan's arrays once, so the test allows five shares for that step, and three from there on. |

## Limits

Plain TCP among the eight machines, all at once, brought each 195 to 289 MB/s. A limit takes 220 MB/s, hops of 1.5 ms counted by hand, and 200 MB/s for
the outputs, which is what three coordinators of 2 cores stored on another day. More workers don't raise that. [performance.md](../docs/performance.md#whole-array-solvers) has the times, of `fef474d`.

| Solver | An eighth of one machine | Iterations, each with | Storing | Measured over the limit |
| --- | --- | --- | --- | --- |
| `particle_in_cell` | 0.3 | 8 with next to nothing | 3.6 | 0.9 |
| `navier_stokes` | 1.3 | 60 with 1.35 MB and 12 hops | 2.5 | 1.0 |
| `amg_cg` | 1.2 | 176 with 2.8 MB and 13 hops | 0.6 | 1.1 |
| `euler_volumes` | 2.5 | 120 with 0.6 MB and 6 hops | 0.8 | 1.25 |
| `fem_newton` | 0.7 | 65 with 4 hops | 0.2 | 1.3 |
| `als` | 1.5 | 40 with 16.6 MB and 3 hops | | 1.3 |
| `lattice_boltzmann` | 0.4 | All overlapped | 0.5 | 1.3 |
| `molecular_dynamics` | 3.4 | 200 with a hop; 21 with 12 MB, 12 hops and 32 ms on one worker | 0.2 | 1.4 |
| `pagerank` | 2.4 | 604 with 2.9 MB and 3 hops; the plan sends 5.3 MB | 0.6 | 1.45 |
| `logistic_lbfgs` | 0.9 | 183 with 0.2 MB and 4 hops | | 1.5 |
| `seismic` | Overlapped | 400 with 1.9 MB and a hop | 2.3 | 1.6 |
| `kmeans` | 0.3 | 40 with 2 hops | | 2.1 |

None makes four times one machine. `shortest_paths` now beats the 5.2 s that sending every minimum would take; its new bytes weren't counted. In timelines one
machine of the eight was busy two to three times as long as the others, and every sum waits for it. Repeating L-BFGS's recursion on each machine would save about
2.5 ms of an evaluation's 18, and wasn't built.

`molecular_dynamics` needs no less on 64 workers than on 8. Its state is 48 MiB in all, and each of its exchanges has room for whole tables and for a round of 4 MiB.

## The six held out

Each was run once, as a black box, with 120 s for everything. The bits of all runs that ended agree. On eight machines the figure is a second run's.

| Solver | One machine: `e59f1a1` | `16b38b1` | Eight: `e59f1a1` | `fef474d` |
| --- | --- | --- | --- | --- |
| `maxwell_galerkin` | 38.7 | 39.1 | 12.2 | 11.1 |
| `particle_filter` | Stopped | 30.7 | Stopped | 19.3 |
| `sinkhorn` | 28.5 | 23.9 | 7.8 | 7.6 |
| `baum_welch` | 97.5 | 73.1 | Stopped | Stopped |
| `ldpc_decoding`; the single machine was a slow one | 105 | 106 | 12.0 | 11.1 |
| `heat_adi`; the same | Stopped | Stopped | 91.1, a first run | 89.6, a first run |

One gained much, and two are still poor on eight machines, so gains carry over only in part. Before their names were known, sixteen other small programs were
put through `explain`, and three of those turned out to share a name's method. Nothing was changed for them. They predict no gain from eight machines
for a scan of thousands of short steps, a sum over an outer axis of an array that is split on an inner one, and batches sliced from an input at a computed place.
