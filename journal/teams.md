# Teams of threads

## The problem

With one worker a core, a plan has a part for each core. Compiling, connections and exchanges among all grow with the workers, some with their square, so a run
can't reach 8,192 cores that way. If a worker runs each block on a team, that many cores are a few hundred workers. A prototype that only shared each
statement's rows between barriers was 1.5 to 3 times slower than separate workers on `lattice_boltzmann`, `shortest_paths` and `fem_newton`. It lost the cache order, and left totals and scatters to one thread.

## The roofline

[alternatives/team_roofline.cpp](alternatives/team_roofline.cpp), on four cores of a busy virtual Xeon with 2 MiB of cache each:

| | |
| --- | --- |
| Two cores meet: each posts a line and reads the other's | 260-290 ns |
| Four meet, and in another run eight | 440 and 660 ns |
| Updating 512 KiB that the core had last | 36 GB/s |
| That another core had | 14 GB/s |
| 8 MiB, and 64 MiB | 20 and 9 GB/s, whoever had them |

So a piece should be worth half a microsecond, and rows should stay with their member: moving them costs as much as leaving the core's cache.
An iteration of `cg` touches 8 MiB nine times. That is 260 µs on 8 cores at the best of those rates and 470 at the middle one, beside 1 µs for two meetings.

## What was built

A tape is cut when it is linked, so a plan doesn't fix the team's size. The pieces are again a tape, which the ordinary `Program` binds.

| Work | How members share it |
| --- | --- |
| A fused loop | The same part of each loop's outermost axis. Failing that, an inner axis, or columns between leaves, for which the formula is shortened. |
| Strips | Consecutive strips. Each member has its own accumulators. |
| A kernel's call | It is lowered as strips, so the rules for cutting exist once. |
| A sparse product | Rows, or packed slices |
| A minimum, maximum or integer sum into a table, with many terms | A table each, merged in order |
| Any other scatter, and segments | By mail: see `kernels/share.h` |
| A transposed sparse product, a sort or `cumsum` of one long row, and small statements | The first member does it alone. |

**No barriers.** A member waits for just those turns of others that touch its bytes, by reading their counters. A stencil waits for two neighbours.

**The cache order came free.** A turn's time in a sweep is how far through its arrays it lies, or the time of what it must follow. Counting that within the member's share
makes each member sweep its interior, and leaves the rows that need a neighbour's last ones for the end. I had expected to write a second scheduler.

**Mail needs no lists.** The alternative, not built, was to sort the terms by owner before the loop, which serves only indices that the loop doesn't change, and stores all terms.
Here a mesh's terms are applied as they are made, and only those near a cut are posted. A hub's terms all go to one member, although its leaves could be shared ([hubs.md](hubs.md)).

`TeamProgram::step` is a state machine with no thread or clock. The simulator steps members in a seeded order, and `cores::ThreadTeam` on threads. A team that is busy with a long block leaves other blocks to one thread.

## Against separate workers

`python -m bench.teams`: seconds to execute, by turns, as the median (range) of three. The machine's other cores were busy. All bits were equal.

| Program | 4 workers | A team of 4 | 8 workers | A team of 8 |
| --- | --- | --- | --- | --- |
| `tidewell`, the main job | | | 0.387 (0.368-0.400) | 0.570 (0.565-0.613) |
| `cg` | 2.65 (2.57-2.66) | 2.74 (2.69-2.90) | 1.70 (1.44-2.81) | 1.98 (1.41-3.15) |
| `navier_stokes` | 0.70 (0.70-0.73) | 0.64 (0.63-0.65) | 0.46 (0.43-0.67) | 0.44 (0.39-0.61) |
| `lattice_boltzmann` | 0.71 (0.69-0.84) | 0.76 (0.73-0.81) | 0.40 (0.40-0.46) | 0.50 (0.39-0.64) |
| `shortest_paths` | 0.73 (0.72-0.75) | 0.64 (0.64-0.75) | 0.83 (0.81-0.88) | 0.52 (0.49-0.64) |
| `kmeans` | 0.52 (0.51-0.56) | 0.49 (0.48-0.52) | 0.29 (0.28-0.36) | 0.35 (0.29-0.43) |
| `particle_in_cell` | 0.57 (0.54-0.59) | 0.57 (0.51-0.58) | 0.33 (0.33-0.38) | 0.44 (0.42-0.46) |
| `fem_newton` | 0.79 (0.78-0.82) | 1.04 (1.03-1.11) | 0.53 (0.50-0.55) | 0.61 (0.57-0.63) |
| `amg_cg` | 0.90 (0.84-0.92) | 1.26 (1.19-1.28) | 0.57 (0.53-0.59) | 0.94 (0.84-0.99) |

So six of eight are within a tenth on four cores, but on eight only `navier_stokes` and `shortest_paths` are, and nothing wider was run. That isn't enough to turn teams on.
`amg_cg` leaves its transposed products to one member. A plan of one worker is also compiled without its indices, so `fem_newton` copies its table in case of hubs.
Compiling with them should help both. I haven't found why `particle_in_cell` falls behind on eight.

What each part gains, in a team of 4, by [alternatives/teams_without_parts.patch](alternatives/teams_without_parts.patch). These ran some minutes after the others.

| Without | Program | Team | Workers, by turns with it |
| --- | --- | --- | --- |
| Sweeps | `lattice_boltzmann` | 0.83 (0.77-0.85), from 0.76 | 0.70 |
| | `navier_stokes` | 0.68 (0.60-0.74), from 0.64 | 0.62 |
| A table each, so minima go by mail | `shortest_paths` | 1.29 (1.26-1.39), from 0.64 | 0.71 |
| The survey, so all but the first member post every term | `fem_newton` | 1.51 (1.51-1.52), from 1.04 | 0.73 |

I had guessed that mail would be about as quick as tables, and meant to build only that.

With no team, `cg` on 8 devices and 8 workers takes 1.43-1.48 s, and 1.42-1.59 in release 0.3.0.

## Closing the gaps

Later, with [small work placed](resident-loops.md), on 8 busy cores. Seconds for separate workers and for the team; the later figures of `pagerank` and the rows below it are single runs.

| Program | What one member did alone | Now | Before | After |
| --- | --- | --- | --- | --- |
| `amg_cg` | Transposed products | Their edges are sorted before the loop, into a packed matrix | 0.49, 0.87 | 0.48, 0.39 |
| `particle_in_cell` | Nothing that I found | Accumulators are merged in one call | 0.25, 0.31 | 0.45, 0.33 |
| `pagerank` | The slices that hold the hubs | Slices are dealt by their entries | 2.03, 2.81 | 2.39, 1.83 |
| `ising` | `iota` | Kernels that move data take a portion | 0.71, 1.49 | 0.96, 0.81 |
| `edit_distances` | `dynamic_slice` | The same | 0.27, 1.01 | 0.29, 0.30 |

Still behind are `fem_newton` (0.52, 0.59), `kmeans` (0.26, 0.32, but level in other turns), `recurrent_scan` (0.38, 0.59) and above all `als` (1.76, 6.29). That stores 512 MB of terms for a `segment_sum`, and posts them.
I let each member read all the indices and apply its own rows' terms instead ([alternatives/scatters_by_bands.patch](alternatives/scatters_by_bands.patch)). That took 6.2 to 7.5 s: the terms still come from memory, and now at random.
A long `cumsum` and one hub's leaves are still one member's. A long sort is cut into columns as it is for workers, which I haven't timed.
On 32 threads of an EPYC, before these changes, the team also lost on `navier_stokes` (0.22, 0.33), `lattice_boltzmann` (0.18, 0.46) and `shortest_paths` (0.30, 0.44). I haven't found why.

## Giving way

A lender's other run, or any program, may take a member's core, and then all wait for a time slice. But members are state machines, so any thread can take their steps (`cores/thread_team.h`).
Threads offer their cores every 200 µs, all at once and between steps. Waiting threads stand in for one that is away, and lend their core to one that lost its own within a step.

| The main job on 8 cores, seconds | Alone | Beside one busy program | Beside six |
| --- | --- | --- | --- |
| Separate workers | 0.32-0.45 | 0.86-0.92 | 4.3-6.7 |
| A team, an hour later | 0.35-0.52 | 0.84-1.12 | 1.3-1.8 |

Its share of the cores would allow about 0.5 and 0.75. A thread that stands in does two parts, so one absence doubles a round.

- **I trusted a thread's processor clock** to say whether it runs. In a virtual machine it also stands still while the guest makes up for stolen time. Threads then moved one another 7,000 times a second, and the team took twice as long. A thread now has to miss its beats too.
- **Woken threads landed on one core,** and stayed there, which took 213 µs an iteration against 98. Unbound threads now keep off their fellows' cores.
- **I bet that polling would cure stalls on 64 virtual machines,** where six teams took 8 times as long as the rest. On crowded hosts it hurts. The heavy main job made 22.7 and 23.0 iterations a second with threads that sleep after 0.4 ms,
  17.1 and 19.5 if they poll between blocks, and 17.2 and 15.8 if they always do. MPI made 25.0.
- **One member's failure didn't stop the others.** They went on into a product of many minutes, which one thread would have skipped. The simulator's operations are all short, so only a test with real processes showed it.

## By default, against release 0.3.0

`python -m bench.whole --workers 32` on `51e34f1c`, in three turns on a host that took up to a quarter of the cores' time. Most figures varied severalfold, and half the turns ran out of time.
Two gaps stood out, and three later turns confirmed them: `als` took 4.0 to 5.8 s against 1.6 to 2.4, and `pagerank` 1.3 to 8.6 against 0.8 to 1.5.

`explain` chose separate workers for `als`, so I first suspected their plan. Its profile equalled 0.3.0's within 10%. A cluster measures its machine's speeds, though, and with some of those it took a team of 16.
Nearly all of the 1.1 GB of terms in each sweep go by mail, a tenth of the items' to one owner, and the price knew of neither. With both priced, where a place has over 32 terms, `als` takes 2.2, 1.7 and 1.7 s.

For `pagerank`, a team of 32 was predicted four times quicker than workers, and took 1.3 to 1.6 s against 0.9. Its compiler reads no indices, so it can't know that every core gathers from the whole vector.
Pricing that in each product would have made wide plans of banded matrices look seven times too slow. So only the choice on one machine doubts a team more where there are sparse products, all four of which had lost.
