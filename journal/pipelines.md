# Pipelines and leaps

## The problem

Large loops wait for memory, and [already move what the bus gives](far-arrays.md): about 110 GB/s on 32 cores. So only fewer bytes help.
Sweeps kept a stencil just behind the loop that feeds it, but still wrote every intermediate array out, ended at each sum, and took whole planes at a time. And no sweep went beyond one iteration.

| Bytes a point | Before | The least |
| --- | --- | --- |
| Two products, three updates and four sums, as CG with forecast sums has them | About 100 | 56: four arrays read, three written |
| Jacobi | 24 | 24 for any number of iterations |
| Waves | 32 | 40 for any number |

## The options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Between tiles | Skewed tiles in the arrays' own memory | No work is repeated and no buffer added. But every intermediate is still written out, and tiles wait for each other. |
| | Boxes with rims, each lowered as a small block | It needs no new statement. In 3D a box that fits the cache is mostly rim. |
| | **Rims, and rings of a few planes** | A tile's length costs no cache. |
| Results whose old values others read | In place, with the rims saved first | The same traffic and less memory, but each read would have two sources. |
| | **Second buffers** | The tape just names no input to overwrite, so the plan's memory counts them by itself. |
| When | As a worker links | It knows its caches, but no longer which bytes are one array. |
| | **In `lower`, before values have places** | Intermediates then get no memory at all. |
| Several iterations | Unroll the graph's loop | It changes trip counts, paths and checkpoints. |
| | A longer stay | It can't be cut off, and needs a team. |
| | **A leap: the body listed *n* times, as one block** | The same pipelines serve, and so do long blocks and the cutoff. |

## What was built

- **Finding** (`tape/pipeline_finder`). A loop joins if it reads the others' results in step with its own axes, at a short shift or round the end. Small work, such as a sum's total or a halo's row, goes before or after.
- **Shaping** (`tape/pipeline_draft`). Rims follow backwards from the shifts. A loop with a rim writes only to rings, and added loops copy or sum the tile's own points. Tiles and the axis to sweep come from a small model.
- **Choosing** (`tape/effort`). A block with large arrays is lowered both ways, and pipelines must save a tenth. A plan that is short of memory has none.
- **Leaps** (`partition/lower/leaps`, `runtime/frame_leaps`) of 2, 3, 5, 8 and 12 rounds, as long as each pays beside the last. A tiny tape works out the coming predicates, so no round is wasted, however few the trips.

## What it gains

Milliseconds an iteration on 32 idle EPYC cores with AVX2, 512 KiB of second cache and checkpoints off, as the median (range) of three turns. One build had temporary switches for `thresholds_for`. All checksums were equal.
`python -m bench.stencils` has these loops. The columns give the cache that a tile may use; on that machine the default is 1,150 KiB.

| | Without | 320 KiB | **1,300 KiB** | 2,600 KiB |
| --- | --- | --- | --- | --- |
| Jacobi, 2,048 x 16,384 | 7.05 (6.79-7.32) | 1.31 (1.10-1.33) | **1.42** (1.22-1.46) | 1.46 (1.37-1.53) |
| Jacobi, 320³ | 8.94 (8.34-8.96) | 4.18 (4.06-4.51) | **2.86** (2.58-3.03) | 2.87 (2.86-3.20) |
| Waves, 2,048 x 16,384 | 9.47 (9.20-9.58) | 1.96 (1.91-2.05) | **1.93** (1.89-2.15) | 1.89 (1.78-1.96) |
| Waves, 320³ | 11.9 (11.4-12.0) | 5.38 (5.25-5.51) | **4.21** (3.86-4.36) | 4.05 (3.86-4.21) |
| Those two products and four sums, with no leap | 28.3 (26.8-28.9) | 17.5 (17.3-18.3) | **18.0** (17.3-18.4) | 18.0 (17.5-18.4) |

The last moves 105 GB/s at 56 bytes a point, so it is at the bus's limit. Other shapes were timed only with 320 KiB:

| | Without | With |
| --- | --- | --- |
| Jacobi, 5,791 x 5,793; 3,200² | 6.80; 2.56 | 1.43; 0.54 |
| 700 x 300 x 131 | 8.22 | 3.23 |
| With a fixed border, 5,001 x 5,003 | 4.82 | 1.06 |
| Periodic, 301 x 303 x 305 | 9.96 | 5.19 |
| The products and sums, on 8 million points; 4 million | 7.60; 3.58 | 5.93; 2.89 |
| On 2 million | 0.69 | **1.04** |

So arrays must now have half the cores' caches, where those runs asked for a quarter. Compiling takes about 0.03 s longer.

By itself, streaming the results past the caches gains 1.28 on the products (22.5 against 17.5), and 1.1 on Jacobi. Leaps of at most 5 rounds gave 1.74 for Jacobi, against 1.31 with 12.
Fetching each array's next plane gained nothing on a full bus: 17.6 without it.

## Wrong guesses

- **I took the second cache for the limit.** Rings that spill into the third cost little, and in 3D small tiles cost much more in rims.
- **Fetching from other steps** was to keep memory busy while a core computes, which matters where few cores share a bus. On four cores of a busy machine the products took 7.6 to 8.7 ns a point, against 6.4 to 7.7. Leaving out the steps that stream their results gave 7.4 to 7.7, against 5.8 to 7.3. That one is [kept](alternatives/fetches-in-other-steps.patch).
- **I priced a plain sweep as if it stayed in the cache, however many loops it had.** So 150 unrolled steps on 4,096² got no pipelines. Now eight loops count as one pass. On four cores of a busy machine those steps load in 0.03 s, from 3.2, and run in 0.5, from 1.0.
- A long concatenation writes one array in several stages, and the interpreter took rows' totals to be adjacent. The random tests found both.

## Next

- **Loops that test a residual** could leap too, and go back if a predicate turns out false, since the old state is intact. So could bodies with a check.
- **Between machines there are no leaps.** A body with deep halos has a branch, but the rounds between two refreshes could be one.
- Rows of under 32 elements, strides, a fourth axis, and sums whose leaves span rows all end a pipeline. Packed sparse products could join.
- **With few cores on a bus,** a core reads, computes and writes by turns. There the products spend two fifths of their time in the first step, a third in copying results out, and an eighth on `x`.
- Moving `x` only in every other iteration would take CG from 56 bytes to 48.
