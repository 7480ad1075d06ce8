# No cliffs

## The problem

A layout rule served one spelling, and every other one gathered. Red-black Gauss-Seidel with `u.at[1:-1:2, 1:-1:2]` needed 934 MiB on
each of 4 workers and 4,280 MiB on each of 16. Nothing said so, since gathers were notes that one pass left.

So the first step was a test, `tests/cluster/test_no_cliffs.py`. It compiles each operation in a loop for 4 and for 16 workers, and reads the
plans. No array is allocated, so rows can be hundreds of megabytes and take a tenth of a second. A shape with one long axis forces the split
onto that axis; a hint wouldn't, since a hint that costs too much is ignored. Figures below are from `loomsplit explain` unless they name machines.

## What it found

| Cliff | Remedy | Alone, on 16 workers |
| --- | --- | --- |
| An output split on an inner axis went to as many workers as its first axis has rows | Store the runs that it lies in, or deal out even runs if those are under 256 KiB | It alone spoiled most of the rows |
| Stepped updates were scatters | A lattice of indices is a box | A gather of 160 MiB becomes halos |
| A patch at a computed place | Each piece clips the window to itself | 288 MiB becomes the patch |
| `cumsum`, short column sums | Pass the sums so far from piece to piece | `cumsum` of 128 MiB sends 120 bytes |
| The values of `top_k` | `take_along_axis` merges offers | 96 MiB becomes a few values |
| Three fields in one vector | Laps | 804 MiB an iteration becomes 0.75 |

Still listed, with their reasons: one large factorisation, a product of two large matrices, and a large
block that may move anywhere.

## Strides

| Option | Verdict |
| --- | --- |
| Let Python emit a strided update | It changes the file format, and JAX's spelling stays a scatter. |
| Evaluate the indices and look for a pattern | Compiling would grow with the data. |
| **Follow the index arithmetic symbolically** | Chosen. It reads only the constants that the graph has. |

The first design kept a stride for each axis. JAX's `set` flattens its places, clamps them, and routes dropped updates through a `max` and two `take`s, and a
stride for each axis dies at the flattening. A list of digits, as in CuTe's layouts, ignores the shape, and its range decides the clamps and masks. JAX's
red-black sweep goes from several hundred operations to the slices and four updates that tracing gives.

`u.at[i, j].add(s)` as a read, an addition and a write would cost an all-reduce for the read. So a piece of an update repeats the read on its own tile.
Only the owner's is written, and nothing travels.

## Laps

`x.reshape(3, n, n)` of a flat vector wants every worker to have a part of each field, which no range of the vector gives.

| Option | Verdict |
| --- | --- |
| Push reshapes through elementwise operations | A dot product's leaves lie along the flat axis, so the data would move for each one. |
| Arbitrary seams, spread from concatenations | A roll by a third spreads them without end, and initial conditions would cut up whole loops. |
| **Deal an axis out in equal laps, as one more move of the search** | Chosen. Tiles stay a grid, so expansion needed one modulo. |

Whether a reshape ties its outer or its inner axis is fixed before the search, and a batch of 16 wants the outer. So the search runs for both, where they differ,
and the cheaper wins. Fields of unequal sizes still change layout, at about two shares a worker. An axis that known indices run over has no laps.

Two wrong guesses. Laps that began at multiples of a row *and* a leaf didn't line up with the fields, and GMRES copied its basis in every iteration. With a reshape that
fetched one box around both fields, that sent 45 MiB, against 0.4 with both mended. And honouring a sum's leaves in the rows that it flattens, but not in the flat vector, let the cuts drift apart by more
than a piece on 64 workers: 150 MiB against 3.

## Sums in turn

A new order for short column sums would have run in parallel, and changed users' bits. The chain keeps them, and divides memory and bytes but not time. With memory
to spare the search may still prefer to gather nine long rows on three workers, which is quicker. Once a plan hasn't fitted, crowded pieces are priced out.

## Workers that ran one after another

Red-black multigrid on 8 workers was predicted at 413 ms, "limited by latency", on one machine. With aligned cuts each colour needs a halo from one side only. The first worker
then waits for nobody, so all its sweeps formed one block, and its halos left at the end; the second got them all at once, and did the same. Any upwind scheme with several
sweeps in an iteration was serial. Now a shift of an array comes a stage after its halo leaves. Predicted: 413 to 201 ms for that, and 71 to 21 ms for eight upwind sweeps.

## Multigrid between machines

For `navier_stokes` on 8 machines the search left a grid of 704² whole, so 4 MB crossed a link of 60 MB/s twice in each cycle.

| Change | Result |
| --- | --- |
| A move was charged once for each reader. Divide its price among them. | Worse: single readers took odd layouts at a seventh of the price, and the prediction went from 157 to 547 ms. Dropped. |
| Let them read from a hub, a site with a split of its own | The whole grid is 352². |
| A ghost row was priced as a gather and a scatter. Price it as a halo. | Nothing alone. |
| A twelfth of a hop for each slice in place of a quarter, as sweeps share deep halos | With the last, no grid over 64 KiB is whole. But it chose tiles of 8 x 8. |
| Price a halo by the link that it crosses, and by the workers that share that port | Rows again. |

Seconds of execution at `large`, on virtual machines of 8 cores, with links of about 60 MB/s and 2 to 4 ms. They include storing the outputs.

| | One machine | Eight |
| --- | --- | --- |
| `navier_stokes`, before these prices | 33.4 | 17.7, 15.6, 12.2 |
| With them | 31.6 | 14.2 with the first load, then 8.5, 8.8 |
| The same with only scalars for outputs | 18.5, 24.4 | 7.0, 7.3, 6.6 |
| `lattice_boltzmann`, before these prices | 8.4 | 3.1 with the first load, then 1.6, 2.0 |

So `navier_stokes` gains 3.7 times, or about 3 without its outputs. Its 60 cycles take about 115 ms each. The plan has 13 hops in a row and brings a machine
2.2 MB, which is 26 and 36 ms, beside about 45 ms of computing (an eighth of one machine's): 107. The stencils need at least 8 rows from each side on each level, 1.4 MB, so with no overlap the limit is about 95 ms.
Four times would need the halos to travel while the interior is computed.

## Loads

Four passes chose loads, and one joined the overlapping ranges that another had made. But a worker's loader already keeps such ranges in one buffer: that pass only
corrected the bookkeeping. Now the bookkeeping counts their union, one pass names ranges, and one chooses boxes. Naming can't wait until the end, since
placement and re-rolling must see that a range of an input has no worker.

## Whole programs

Eighteen steps of plain programs, from Maxwell's equations to attention, are now rows of the test. None lost its split. They showed faults in the prices:

| Found | Change | Predicted |
| --- | --- | --- |
| A broadcast was priced once for each worker, so attention used 8 workers of 64 | Moves and sums count the bytes of a machine's link | 74 to 45 ms |
| Tiles won by a thousandth, and then had to be dealt out again to be stored | They must gain 3% of the work | Shallow water on one machine, 63 to 41 ms and 180 to 120 MiB |
| `prod` brought its factors to one worker | A scatter to a few places passes its table on | No longer a cliff |
| A `cumsum` of integers waited its turn | Its pieces start from the totals of all | Parallel |

The new prices are no clear gain everywhere: on eight machines a factorisation of low rank went from 57 to 71 ms, Sinkhorn's step from 25 to 32, and Floyd's from 6 to 10.
Their 8 x 8 tiles summed in fewer hops than the prices see.

The test allows three shares above the ideal again. A plan whose outputs aren't in slabs gets five for memory, since each of the test's two outputs is dealt out once more.
A `cumsum` of floats still takes one worker's time, as its order is part of its bits. A product of two square matrices needs bytes that fall only with the root of the width.
