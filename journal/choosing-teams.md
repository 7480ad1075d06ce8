# Choosing teams

## The problem

A plan had a part for each core, so 512 cores compiled for up to 326 s, and 8,192 not at all ([wide-compiles.md](wide-compiles.md)). Teams end that, and halve a 3D solver's
iteration on 64 machines ([separate-machines.md](separate-machines.md)). But on one machine they are often slower than separate workers ([teams.md](teams.md)).

## Who chooses

| Option | Verdict |
| --- | --- |
| The scheduler, among candidates of each width and size of team | Only sketched. Its needs, corrections and holdings all go by width, and would each get a second key. |
| **The compiler, for each width** | Built. The scheduler still counts workers, and a plan says how many of them each rank takes. To the passes, a team is one worker. |

## The price of a team

Cutting each tape for its team would be exact, but grows with the cores again. So `predict/sharing.h` only asks how many ways a statement can be cut, through the same lowering.
A statement is shared from 0.3 µs on. A meeting costs 0.4 µs and 0.03 for each member, and a block outside a resident loop 2.2 meetings more. On three cores, the predicted
and measured ratios of a team to workers lay on the same side of 1 for 15 of 20 programs.

## One machine

The first rule compiled the team's plan, and a second only if 7% of its time was work that members don't share. On 32 quiet EPYC cores, seconds of executing were:

| Program | Workers | Team | Ratio | Predicted | First rule | Now, by `explain` |
| --- | --- | --- | --- | --- | --- | --- |
| `molecular_dynamics` | 1.96 | 0.96 | 0.49 | 0.59 | Team | Team |
| `nested` | 1.43 | 0.71 | 0.49 | 0.48 | Team of 4 | Team of 4 |
| `euler_volumes` | 1.28 | 1.10 | 0.86 | 2.05 | Workers | Workers |
| `tidewell` | 0.29 | 0.25 | 0.88 | 1.19 | Team | Team |
| `kmeans` | 0.13 | 0.12 | 0.94 | 0.63 | Team | Workers |
| `seismic` | 0.59 | 0.63 | 1.08 | 0.94 | Team | Workers |
| `logistic_lbfgs` | 1.13 | 1.27 | 1.12 | 0.72 | **Team** | Workers |
| `cg` | 0.46 | 0.67 | 1.47 | 1.06 | Workers | Workers |
| `shortest_paths` | 0.30 | 0.44 | 1.47 | 0.74 | **Team** | Workers |
| `navier_stokes` | 0.22 | 0.33 | 1.48 | 1.00 | **Team** | Workers |
| `amg_cg` | 0.42 | 0.95 | 2.3 | 4.2 | Workers | Workers |
| `lattice_boltzmann` | 0.18 | 0.46 | 2.5 | 0.92 | **Team** | Workers |
| `als` | 1.17 | 3.03 | 2.6 | 0.42 | **Team** | Workers |
| `beam` | 0.06 | 0.85 | 14 | 13 | Workers | Workers |

Two misses were mine: sums into hubs aren't shared (`als`), and a table for each member has to be cleared and merged (`shortest_paths`). Both are priced now. The others probably come from rows that change
cores between statements, which only the cut tape would show. So a team's work is doubted by 12% for each doubling, and both plans are compiled, side by side, if that takes under 0.25 s.
That gives up the gains of `euler_volumes` and `kmeans`. A larger graph gets its second plan only if that costs under 7% of the run, or much work is unshared. That is why the main job is one team.

## Several machines

Teams have 8 members, since that many were measured close to workers, and up to 32 where there would be over 256 ranks. **Four teams of 8 weren't timed against one of 32.**
If much is unshared, one more plan is tried, with the smallest teams that compile in about 2 s for 512 cores. My first version went on while the predicted gain exceeded the compile.
With guessed trips it always did, and the particles had no plan after 40 s.

These are processor seconds of `explain --workers N`, with a round trip of 2.6 ms and 220 MB/s. Each is one run on three cores of an overloaded machine, where repeats differed by half.
They include the gains of bundles and of rolling up repeats. The targets were 3 s, and 10 s in 4 GiB. None took over 1.3 GiB.

| Program | 64 machines of 8 | 64 of 128 | 256 of 8 |
| --- | --- | --- | --- |
| `implicit_heat` | 0.3 | 1.2 | 1.5 |
| `hub_ranks` | 0.2 | 0.6 | 0.9 |
| `drifting_charges` | **4.5** | **34** | **23** |
| `navier_stokes` | 1.5 | 3.9 | **12** |
| `als` | **3.9** | 3.5 | 2.3 |
| The slowest of the other eleven solvers | 2.4 | 4.1 | 6.4 |
| 40,000 operations that repeat a step | 0.5 | 1.0 | 1.1 |

Before repeats were rolled up, those operations took 15 s for 64 machines, as any that don't repeat still would. Of the particles' time, choosing halos is 29% and the layout 13%.
Without `--workers` several widths are compiled in turn, and the solvers with large indices took up to 10 s for 64 of 8.

The simulator played the three growing solvers, at small sizes, as 256 ranks for about 8,192 workers, with faults. Each gave the interpreter's bits, in one seed. Its teams have at most five members.

## The main job's set-up

A plan of one rank skips weighing devices, placing, shaping crossings and halos, and has one tape to lower and link. On three busy cores, what is left takes these milliseconds:

| Saving and uploading | Reading and validating | Pruning and surveying | Passes before `reroll` | `reroll` | Lowering | Starting and storing |
| --- | --- | --- | --- | --- | --- | --- |
| 43 | 47 | 18 | 31 | 38 | 13 | 50 |

No step stands out, and each walks 102,645 nodes a few times. Halving it needs a graph that is rolled up before it is saved ([set-up.md](set-up.md)).

## Wide rows, and layers

A GNN on 10 million edges, with 64 features, took 24 s as three workers and 6.9 s as a team, on a busy machine. The predictions for an iteration were 0.39 and 0.31 s, and the doubt of unseen patterns chose the workers. Batched decoding lost by the ordinary doubt.

| Change | Why |
| --- | --- |
| What a packet within a machine has beyond 2 MiB costs 0.5 ns more a byte, at each end | Neither the ring nor a cache holds it. That figure is from the GNN's difference on four cores. |
| A sparse product whose rows fill a cache line has only the ordinary doubt | `pagerank`'s team lost by fetching a line for each element. With whole lines a member fetches no more than a worker is sent. |
| The share of the work that multiplies by weights isn't doubted | Each member reads the same columns every time. |

The GNN and decoding at batch 16 now get a team. Batch 1 keeps its separate workers, which were quicker. By `explain` on 4 and on 32 cores, none of 39 other benchmarks changes its choice or its prediction.

Seconds of a steady call by default, in three turns on three cores of an overloaded machine:

| | Before | Now | OpenMP |
| --- | --- | --- | --- |
| The GNN on 3 million edges | 6.8, 6.2, 5.4 | 2.2, 1.4, 1.3 | 1.9, 2.0, 1.3 |
| A Llama of 3 layers in `bfloat16`, at batch 16 | 3.7, 2.8, 3.1 | 3.1, 2.6, 2.3 | |

## Patterns that the run computes

Graphs with algebraic multigrid keep their teams: see [multigrid.md](multigrid.md#a-team-or-separate-workers).
