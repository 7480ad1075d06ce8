# Gathers and scatters

## The problem

At `266ea1f` two of the seven whole-array solvers were refused at their `large` size, because every worker gathered all
the terms of a scatter: `fem_newton` needed 5.8 GiB on each of 8 workers and 14 GiB on each of 64. `kmeans` gathered
183 MiB an iteration. Where indices did split, the compiler listed every row that crossed workers and put the lists in the
plan, so `amg_cg` compiled for 74 s and `shortest_paths` for 106 s on a coordinator of 2 cores.

## Counts in the plan, lists on the workers

A plan needs static sizes, and nothing else of the indices.

| Option | Outcome |
| --- | --- |
| Lists as constants of the plan | What there was. Each candidate sorted the terms, and stored 8 bytes or more for each that crossed. |
| **The compiler counts; workers make and exchange the lists before their loops** | Taken. Counting is one pass over the indices where they lie, with a bit for each row. Plans don't grow with the data. |
| Workers count too, in a run before the run | Not built. Cuts depend on the counts and counts on the cuts, so each candidate needs workers before it is admitted. `layout/indices.h` is all that it would replace. |
| Sizes from a sample, with slack | Only reasoned about. A sample misses rare pairs of workers, so it needs the rounds below for every operation. |

So compiling still reads every index once from the store: 458 MiB for `shortest_paths`, which is 8 s on a link of 60 MB/s.

`loomsplit explain` at `large`. Memory is the most that a worker's plan needs, and includes the gains of strips ([fusion.md](fusion.md)).

| Solver | MiB on 8 workers | On 64 | Sent in an iteration on 64, MiB | The compiler's peak, MiB |
| --- | --- | --- | --- | --- |
| `kmeans` | 212 | 45 | 1.0 | 21 |
| `particle_in_cell` | 472 | 117 | 1.4 | 17 |
| `fem_newton` | 681 | 112 | 5.3 | 163 |
| `shortest_paths` | 568 | 159 | 367 | 486 |
| `amg_cg` | 643 | 128 | 176 | 457 |

`amg_cg`'s halos are
planes of a cube, which don't shrink with the width.

On 2 cores of a quiet machine, `explain --machines 8 --cores 8 --round-trip 2000` reads the indices from files and compiles all its candidates
in 1.0 s for `fem_newton`, 1.3 s for `shortest_paths` and 1.9 s for `amg_cg` (three runs, within 0.1 s).

This change alone, `709a66a` against its parent, by turns on 8 quiet cores: `python -m bench.whole --scale full`, seconds from submit to
result, as the median and range of three. The three solvers with known indices kept their bits.

| Solver | Before | After | Of which compiling |
| --- | --- | --- | --- |
| `fem_newton` | 2.96 (2.87-3.28) | 0.49 (0.46-0.56) | 0.07, then 0.05 |
| `kmeans` | 0.89 (0.77-1.20) | 0.36 (0.36-0.48) | 0.02, then 0.01 |
| `particle_in_cell` | 4.44 (4.44-4.61) | 2.77 (2.76-2.96) | 0.01 |
| `shortest_paths` | 1.45 (1.38-1.70) | 1.02 (0.99-1.16) | 0.26, then 0.05 |
| `amg_cg` | 0.83 (0.78-0.90) | 0.82 (0.65-0.88) | 0.16, then 0.07 |

## Terms with known indices

Float sums go to their place's owner, who takes the senders in turn. Its own terms need no copy: a scatter into a band skips
those of other owners. Minima, maxima and integer sums are combined by the sender first, through the very table that a gather
by the same indices would use. The most MiB that one of 16 workers receives, and the mean, for 8 million terms and a million places:

| Indices | Float sum | Minimum |
| --- | --- | --- |
| Even | 5.6, 5.6 | 4.4, 4.4 |
| A power law, with the popular places first | 7.2, 5.6 | 5.1, 3.6 |
| A fifth go to four places | 6.5, 5.6 | 4.5, 3.7 |

Cuts share the terms fairly, from a sample of 65,536. With even cuts the last two minima took 7.5 and 3.7. A place with more than a
worker's share of a float sum's terms has them all sent to its owner, as their order demands: in rounds, if they are over 16 shares.

`A.T @ x` was a gather, a product and a segment sum, over a row number for each entry that the compiler had to work out too. As one
operation it stores no terms: with 100 columns and 500,000 entries its peak is 30 MiB, against 46 for `A.T.tocsr()`. Divided, each
owner sorts its entries into a matrix once, and message passing shares that code.

Dealing out a shuffled matrix's rows was a second kind of piece. It is now a pass that renumbers the matrix and leaves the rest to the
rules. It is the one pass whose output grows with the data, so it stops at 32 million entries. Its speed against dealing wasn't measured.

## Many terms for each place

Nanoseconds a term for 4 million float64 terms on one core of a quiet EPYC, by `python journal/alternatives/tally_orders.py`: the median of three. The
in-order figures ranged from 0.4 to 2.2, so differences under a third mean little.

| Places | In index order | Leaves of 1 term a place | Of 4 | Of 16 |
| --- | --- | --- | --- | --- |
| 32 | 1.6 | 1.6 | 1.5 | 1.4 |
| 256 | 1.1 | 2.0 | 1.5 | 1.4 |
| 4,096 | 1.2 | 3.2 | 1.6 | 1.3 |
| 65,536 | 1.7 | 4.8 | 2.8 | 2.2 |

Workers share whole leaves, so 16 would leave a sum of 64 terms a place four pieces at most. Four costs up to two thirds more than
index order on one core, and was taken. Binning each term by itself needs no leaves, but costs at least what the first column of leaves does.

The shapes alone can't choose the order. A multigrid restriction has about 80 terms a place and known, local indices, so tables of all
places would be far worse than its halos; particles with 80 a cell have nothing better. So the lower threshold holds only for computed
indices. Tracing decides, and writes a `tally`, so that no pass can change the answer and old graph files keep their bits.

## What went wrong

- An all-reduce of minima takes −0 to be less than +0, but a scatter keeps the later of the two. Tables of floats go up an ordered tree.
- Once a scatter with renumbered indices counted as unable to fail, deep halos copied boxes of it without a band. The simulator found that at seed 168.
- Letting the shape rules take int32 indices widened the file format by accident. Only the compiler may use them.
- `x - (0 - sums)` kept a −0 at a place with no terms, but also where terms cancel. Accumulators have no −0, so it is now `x + sums`.
- Tracing a `take_along_axis` as a `take` changed the name in its error. The compiler does it now, behind a check that carries the name.

Computed indices with many places are in [rounds.md](rounds.md), and what crosses between machines in [relays.md](relays.md).
