# Grids and dense programs between machines

**Problem.** On eight machines `seismic` took 52 s, and `navier_stokes`, `logistic_lbfgs`, `euler_volumes` and `lattice_boltzmann` made 2.4 to 3.7
times one machine, of 4 wanted ([solvers-at-scale.md](solvers-at-scale.md)). Counting the bytes on the busiest link showed that the plans sent up to five
times what the programs need. `explain --json` now gives that count.

## The limits

For 8 machines of 8 cores at `large`, with 60 MB/s on each link and a hop of 1.3 ms. Arithmetic is an eighth of one machine's measured time.

| One step of | Arithmetic, ms | Least bytes on a link | Hops in a row | Limit, ms | Times one machine |
| --- | --- | --- | --- | --- | --- |
| `seismic` | 7 | 1.9 MB: three faces of a 2 x 2 x 2 tile, four deep | 1 | 32, as the rest overlaps | 1.8 |
| `navier_stokes`, a cycle | 28 | 1.35 MB in slabs: 8 rows each way on each level | 12 | 44 with full overlap, 66 with none | 5.1 to 3.4 |
| `logistic_lbfgs`, an evaluation | 5 | 143 kB of accumulators, and 32 kB twice | 4 | 14 | 2.8 |
| `euler_volumes` | 24 | 0.6 MB | 6 | 32 to 42 | 5.9 to 4.5 |
| `lattice_boltzmann` | 5.7 | 173 kB | 1 | 5.7, as the rest overlaps | 8 |
| Heavy `tidewell` | 6.5 | 262 kB, beside a sum | 2 | 9.1 to 12 | 5.7 to 4.3 |

## What was wrong, and each change's own gain

Bytes are the busiest link's in one step, and times are predicted, for 64 workers on 8 machines unless one machine is named.

| Found | Change | Alone |
| --- | --- | --- |
| `seismic`'s slices wanted 1, 2, 3 and 4 of a neighbour's planes, and got 10 | Overlapping boxes travel as one | 9.2 to 3.7 MB |
| Every machine had a slab | Machines get tiles on up to three axes, and their workers slabs of those | 3.7 to 1.9 MB |
| Its 200 receivers flattened the grid, which forced slabs | A few points are read and written in any tile | It allows the last |
| A tile of an input lies in short runs, so four machines would each fetch all of them | Workers load slabs and pass on the parts | 4 times fewer bytes from the store, by count |
| Deep halos had 56 workers repeat the coarsest grids, though their inputs came from the same worker | A value is *anchored* if a copy would wait as long | `navier_stokes` 157 to 91 ms |
| They joined a fine grid's exchange to a coarse one's, which doubles its depth | A policy that keeps unlike sizes apart, and doesn't repeat a gather | 2.7 to 1.5 MB |
| Every sweep stored `4 * p`: a chain's length counted through a value that is stored anyway | It starts anew there | One machine, 381 to 224 ms |
| A worker that collects its machine's sum updated `x` before sending | Urgency passes back through scalars | Not seen alone |
| The line search of L-BFGS was rotated, so each step wasted a whole evaluation | Rotation moves at most a hop's work, or 100 µs | Half the arithmetic |
| Its gradient's 164 kB went up a tree | Each machine totals and rounds a slice | 656 to 172 kB received |
| Deep halos broadcast `w` and `p` in case the line search made a trip | What is broadcast is no halo | 831 to 373 kB sent |
| A halo left after the pass that holds it | [Rims first](#rims-first) | `navier_stokes` 79 to 70 ms, `seismic` 35.5 to 32.7, `lattice_boltzmann` 6.6 to 5.0 |

On one machine `seismic` also copied all 24 slices, since its loop had more boxes than a tape allowed.

## Rims first

| Option | Verdict |
| --- | --- |
| Sweep the interior first, and patch the rim in when the halo comes | Only reasoned about. It needs the inverse of every box rule, and an update in place. A sum that is fused into the pass would become a pass of its own. |
| Give the workers at a machine's border less work | Only reasoned about. With tiles every worker is at a border. |
| **Work out the outgoing rim apart and send it, and then sweep the whole tile** | Built. It follows boxes backwards, as deep halos do, and repeats 2 to 15% of the work. A halo of carried state becomes a mirror, which the iteration before makes. |

The first version repeated only what waits for the same messages as the rim. The stencil's other terms were then stored whole, and `seismic` went from 35 to 45 ms.
Letting any operation lie behind a halo within one machine took `multigrid` from 0.9 to 8.9 ms, so there it is still a short elementwise chain.

## On virtual machines

Seconds of executing at `0cd9f2d`, with the inputs on the machines and the large outputs reduced to scalars. In brackets, with the outputs stored. Each figure is one run.

| | One machine | Eight | Gain | Eight, by the limit |
| --- | --- | --- | --- | --- |
| `seismic` | 20.5, 23.3 (23.6) | 9.1, 8.7 (11.9) | 2.4 | 12.7; the links beat 60 MB/s |
| `navier_stokes` | 13.4 (13.9) | 3.9, 4.1 (6.3) | 3.4 | 2.6 to 4.0 |
| `logistic_lbfgs` | 8.0, 6.8 | 4.1, 4.6, 4.9 | 1.6 | 2.5 |
| `euler_volumes` | 22.6 (23.5) | 5.7, 5.6 (6.5) | 4.0 | 3.8 to 5.0 |
| `lattice_boltzmann` | 2.3, 3.7 (4.9) | 0.9, 0.7 (1.4) | 2.6 to 5.1 | 0.3 |
| Heavy `tidewell`, ms an iteration | 52, on other machines | 15.3, 16.4 | 3.3 | 9.1 to 12 |
| The same with 1 GiB on each machine | 50 | 91.5 | 55% of one's rate | 53 |

The runs on one machine went side by side, and some had to load their inputs, so the quickest is the fair one. The machines shared hosts with other work. For equal
pieces, timelines show one machine busy for 1.6 to 1.8 times as long as another, and single partial sums 5 to 9 ms late. Every sum waits for the slowest. That is
most of what separates `logistic_lbfgs` and heavy `tidewell` from their limits. It is the likely cause for the grown job too, whose timeline wasn't read.

## Wrong guesses

- I expected overlap to be the main gain. Sending what isn't needed cost several times more.
- Cutting every gather out of deep halos made `multigrid` slower, 34 to 46 ms: where grids are tiny, repeating them all is right. Now only the policy by size does it.
- "A few points" first meant under a 256th of the array. The wall of `euler_volumes` is that few, and every worker then got all its terms: 37 to 65 ms. Now it means fewer than a halo.

## What is left

- The search prices slabs below tiles for `navier_stokes`, even on 32 machines, where tiles would send under half the bytes. That was not timed.
- L-BFGS gathers its gradient and broadcasts its step. Repeating the small recursion on every machine would save two hops of four.
- Storing the outputs takes 0.6 to 3 s, which eight machines don't shorten.
- Cuts are even, so a slow machine sets the pace.
