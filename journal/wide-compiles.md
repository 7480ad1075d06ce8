# Compiling for 2,048 workers

## The problem

A run could have 256 workers, which is four cores of each of 64 machines. With only the cap lifted, three of ten programs
gave no plan for 512 workers in 30 s. Timing each pass showed two kinds of cause: walks that were quadratic or cubic in
the workers, and plans that themselves grew with their square. Apart from those a plan costs 12 to 30 µs an operation,
spread over every pass. So 3 s on one core buys about 200,000 operations, and the rest has to come from smaller plans.

## Where each program stands

These are processor seconds of `explain --workers N`, on machines of 8. Each is one run on a busy machine, where repeats
differed by up to a quarter. *Before* has only the cap lifted. *Now* also has speed-ups of other passes that were made
alongside, and gain 20 to 35% on an unchanged plan. The first three programs grow with the workers, and the solvers are
at scale `large`. `python -m bench.wide` measures three programs of the same kinds.

| Program | 512, before | 512, now | Operations | 2,048, now | MiB there |
| --- | --- | --- | --- | --- | --- |
| Implicit heat in 3D | 2.8 | 2.3 | 182,000 | 10.0; over 29 before | 481 |
| Ranks by computed edges | Over 30 | 5.5 | 195,000 | 58 | 2,671 |
| Particles with multigrid | Over 28 | 326 | 14.7 million | Not tried | |
| `navier_stokes` | 8.1 | 4.7 | 354,000 | 16.1 | 613 |
| `lattice_boltzmann` | 1.9 | 1.5 | 77,000 | 5.8 | 203 |
| `fem_newton` | 10.5, 11.9 | 3.4 | 90,000 | 11.5 | 799 |
| `amg_cg` | 24.9 | 7.0 | 134,000 | Not tried | |
| `shortest_paths` | Over 30 | 24.2 | 1.2 million | Not tried | |
| `kmeans` | 0.5 | | 6,000 | 2.2 | 96 |
| `particle_in_cell` | 0.2 | | 10,000 | 0.6 | 54 |

The targets were 3 s for 512, and 10 s in 4 GiB for 2,048. By the clock, five of the ten meet both: implicit heat,
`lattice_boltzmann`, `fem_newton`, `kmeans` and `particle_in_cell`. **Every time of an iteration below is the cost model's.**

On a local cluster of 264 real workers, small sizes of the benchmark's programs gave the bits of `run_local`, each in one attempt.
Four programs' plans for 32 workers kept their operations, memory and predicted time.

## What each change gains

- **Known indices are looked up once for each sender,** and a relay no longer lists every owner. `expand` of `fem_newton` on
  512 fell from 8.0 s to 1.05.
- **A set of workers is a sorted list.** As 2,048 bits for each value that is sent, listing and hashing them took 5 to 13% of
  the compiles that send many values, whatever the width.
- **Relays for computed indices,** beyond 64 workers (`expand/computed_indices.h`). The ranks on 512 fell from 689,000 nodes
  to 201,000. A group is one machine where that leaves at most 64 groups, so nothing crosses the network twice. Groups of the
  square root would save another third of the nodes on 512, for half as many bytes more; that was only reasoned about. The
  particles claim about a tenth more memory for their share.
- **Small arrays take fewer workers,** beyond 64. Each grid that the search took is offered again with neighbouring parts
  joined, and pieces are now charged their compiling. No piece may pass half of the largest array's. `navier_stokes` on 128, 256
  and 512 has 23, 32 and 21% fewer operations, and cycles 1, 6 and 7% sooner. `amg_cg` on 512 fell from 463,000 operations to 134,000.
  It isn't always a gain: `levels` has 21% fewer on 256 but is 4% slower, and **on 512 has 16% more and is 21% slower.**
- **Tiles on slightly fewer machines,** if their number makes no good rectangle. On 61 machines of one worker, `cube` fell from
  20.8 ms to 14.8 and implicit heat from 62 to 50, for 65 and 13% more memory. On 61 of 8 the search keeps 8 by 61 tiles.
- **A tile's face is priced by its real size.** A long sum cuts the last axis only between leaves, so 4 parts of 1,024 left half of
  2,048 workers idle. `cube` fell from 13.7 ms to 6.0, and implicit heat from 50 to 25.
- **A wide plan may leave a quarter of its workers idle.** Implicit heat on 2,048 was compiled again for those that had work,
  at four times the nodes.
- **The default search charges a wider plan its own compiling.** It had assumed that any width compiles as quickly as one
  machine's. Each worker beyond 64 now counts 24 µs for each node of a worker so far, in plans that divide arrays. Once a wide plan is
  known, wider ones are estimated from its waits. That is too hopeful for the two plans below that are still quadratic.

## What failed

- **Rounds in place of lists, for known indices among all pairs** (`alternatives/rounds-for-known-indices.patch`).
  `shortest_paths` on 512 compiled in 5 s, but an iteration took 256 ms against 11: terms are no longer merged, nor sent as changes.
- **The guess that coarse grids are why `navier_stokes` slows down.** It takes 21 ms on 128, 34 on 256, 26 on 512 and 10 on 2,048,
  and narrowing changed little. The model says *imbalance* on 256 and 512. The cause wasn't found.
- **Bounding narrowed pieces by bytes alone.** Six plans for 256 workers, whose loops have a much larger matrix or history, failed the test of
  their traffic. Now a piece also has no more rows than those of the heaviest work. The figures above are from before that. On 512 it gave
  `navier_stokes` 381,000 operations in 5.9 s, `fem_newton` 94,000 in 3.5 and `amg_cg` 130,000 in 5.8. `levels` didn't change.
- The simulator's random layouts had at most five parts, all neighbours, so no relay sifted a row. A quarter now have up to ten.

## What was left, in order

[bundles.md](bundles.md) has since replaced the relays, and done most of this.

1. **Flattening tiles.** The particles have 548,000 operations on 128 workers, all in slabs. From 256 on their grid has tiles of
   1 by 8 by 32, while gathers and scatters read it flat, in slabs, and the plan has 3.9 million. The likely cause is that each slab meets
   every tile, row by row. Charge `Prices::of_edge` for the pairs that it makes, and move such a value once, as boxes, before it is flattened.
2. **One exchange for many indices.** The same program has 32: eight corners, gathered and scattered, twice. Gathers from one table can
   share marks and parcels. Scatters in a row can be laps of one.
3. **Known indices among all pairs.** `Forest` has a list for each reader and owner. Give each relay one table for a range of owners,
   and each reader one list for each relay. That needs counts only by reader and range, and by group and owner, so the
   table of all pairs in `Indices` goes too. `merged_terms` takes the same way back.
4. **Marks cover the whole table on every reader,** two bits a row, and one worker sums a table of counts for all pairs. Both can follow the groups.
5. `compute_halos_first` nearly triples a 3D plan on 2,048 (265,000 nodes to 699,000).
6. Indices are still read on the coordinator. An array is still at most 64 GiB, and a term's label has 32 bits. A run that asks for
   over 2,048 workers gets 2,048, as it got 256 before. Only `explain` refuses.

## A second pass

Seconds of `explain` by the clock, on four cores of a busy machine, one run each. The plans kept their operations. The 40,000 are sines, sums and shifts of a grid in a random order, so nothing rolls up.

| | `drifting_charges` on 64 of 8 | On 256 of 8 | 40,000 operations on 64 of 8 |
| --- | --- | --- | --- |
| Before | 3.1 | 12.2 | About 30 |
| A minimum cut starts from a flow that passes each cost on | | | 18.8 |
| One typical worker tries each halo policy first | | 10.1 | |
| It stands for all, and the busiest tries too. Layout moves are weighed side by side, as are tapes' costs. | 1.8 | 6.4 | 11.8 |

- In a chain, every choice's small gain needed its own path to the far end, so a cut was quadratic: 41% of the compile, and now 8%.
- Choosing halos took 5.3 s of the 12.2, nearly all of it on policies that failed. A sample that stood for three quarters of the workers let too many through.
- What is left of the 40,000 is 2.2 million pieces at 5 µs each, spread over every pass. 3 s needs a plan that holds a chain of operations once for all alike workers.

## Algebraic multigrid on 64 machines

`aquifer_newton` on 320³ cells took 37 s for a plan. It was compiled twice, as the first plan never fitted, and the second, which saves memory, sorts all its indices again in each iteration. There were two causes.

- **The set-up passed for the main work.** Its three nested loops showed no bounds, so the innermost was guessed at 50 million trips, against the solver's 100,000. `workers=512` is honoured if the heaviest loop is divided.
  On the default links that left the whole solver on one machine, in 258 GiB. The loops now state bounds that the compiler can read. The bits are the same.
- **A table that a loop doesn't change was always copied to every worker:** 3.4 GiB for a loop that mostly makes two trips. Between machines it is now exchanged if all the loop's trips cost less than that copy, even if every row crosses.

Seconds of `explain` for 64 machines of 8, with 3,500 MiB a worker and links of 220 MB/s, by turns on four cores of a very busy machine.

| | Three turns | Of processor |
| --- | --- | --- |
| Before | 30, 35, 37 | 34 |
| The bounds alone. The first plan still has those tables. | 45, in one run | 54 |
| Both. The second needs the bounds. | 17, 19, 16 | 15 |
| Loops of one depth are timed side by side, and readers' rows counted so | 13, 16, 13 | 15 |

In single runs the last row's two took `find_depths` from 1.15 s to 0.63, and `expand` from 1.9 to 1.2. The plan claims 19 GiB on the fullest machine. It still gathers tables of up to 292 MiB in the set-up, and 56 MiB in each Newton step.
None of this ran on separate machines. On one, 64³ cells took 8.5, 9.2 and 10.6 s, against 11.4, 12.9 and 10.0 before, which is within that machine's noise.

What didn't work:

- **Pricing unchanging computed indices as a mesh's,** with one hop and the root of the parts. Slabs fell from 6.5 s an iteration to 1.7, and one machine was still priced at 1.1. So only `workers=` or memory divides this solver.
- **Charging crowded pieces in the first plan.** It fitted, but had narrower windows, and gathered 333 MiB more.
- **Trying families of halo policies side by side** (`alternatives/halo-searches-side-by-side.patch`). The charges on 64 machines of 128 took 14.5, 13.5 and 12.3 s for 14.8, 14.6 and 14.0, and on 256 of 8 no less, in 100 MiB more.
  One family is most of that pass: four policies by size take a second each, and all lose.

The 40,000 operations that don't repeat are no quicker. They can afford about 64 pieces each, so on a wider cluster they are compiled again for the workers that had any. On 64 machines of 128 the teams then shrink too, so that repeats,
and ends with 488 workers. Keeping the teams' size would end it at about 2,000.

Weighing layout moves side by side had a race, found by reading: two threads could add to what one array of indices remembers of its counts. A lock now covers that. Two graphs that were made to show it under ThreadSanitizer didn't, so it has no test.

## Where 0.4.0 stands

Seconds of `explain --workers` with all the cores and the default links, on four cores of a busy machine, one run each. None took over 2.6 GiB.

| | 64 of 8 | 64 of 128 | 256 of 8 |
| --- | --- | --- | --- |
| `implicit_heat` | 0.2 | 0.7 | 0.8 |
| `hub_ranks` | 0.1 | 0.3 | 0.3 |
| `drifting_charges` | 2.0 | 11.1 | 6.8 |
| `aquifer_newton` at `large` | 10.8 | 19.8 | 19.8 |
| 40,000 operations that don't repeat | 17.5 | 45 | 37 |

The charges on 1,024 machines of 8 took 50 s on a busier machine. There the second pass's last row was also timed by turns, with other changes of that time. The 40,000 on 64 of 8 took 19.7, 19.8 and 18.7 s for 31.8, 25.1 and 27.1.
The charges took 2.5, 2.1 and 2.1 for 3.2, 2.9 and 2.9, and on 256 of 8 they took 8.4, 8.0 and 7.7 for 9.5, 8.7 and 9.2.
