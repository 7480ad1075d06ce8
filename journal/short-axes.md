# Short axes and strips

## The problem

On 8 cores, `fem_newton` made 0.6 of `jax.jit`'s rate and `particle_in_cell` 0.12. Part of that was splitting. Profiles
of one worker showed four more causes, none of them peculiar to a solver:

- Loops ran along the last axis even if it had 3 elements, and a 3 x 3 product summed each row over 16 lanes.
- One boolean load, or one cast between widths, sent a whole loop to the interpreter.
- Every kernel call read and wrote whole arrays. A lattice Boltzmann step was a dozen passes over nine grids.
- `u.at[1:-1, 1:-1].set(stencil(u))` copied each slice of `u`, stored the result, and copied that back.

## The limits

| | Least traffic | By hand (`bench/limits/`), 8 threads | 1 thread |
| --- | --- | --- | --- |
| `lattice_boltzmann`, 250 steps | 27 words a cell | 0.19, 0.27, 0.33 s | 1.85 s |
| `fem_newton`'s 394 CG iterations | 84 bytes a triangle, 14 words a node | 0.16, 0.17, 0.20 s | 1.19 s |

Unless it says otherwise, a figure is from a virtual machine of 8 AMD EPYC cores that ran nothing else. Its cores are
threads of a shared host: one moves about 13 GB/s and eight about 67, and a loop in the cache takes up to 1.7 times as long from
one turn to the next.

## What was built

- **Unrolling** treats a `(n, 3)` array as three arrays, as a compiler treats a small struct. It is a rewrite of the block
  into ordinary elementwise operations and slices, so grouping, views and both engines needed to learn only strides and a
  loop with several results. Sums are written out in the kernels' order. Their zeros fold into one addition at the end, since
  all that they change is a total of -0.
- **Strips** run a chain of row-wise steps on 64 KiB of the widest array at a time, as an inner tape. So gathers, scatters,
  sorts and products are fused by the cache, with the kernels that they had. A long sum carries its accumulators.
- **Generated code** keeps every dtype in lanes of the formula's widest, and keeps its idlest registers in the frame.
- **Placements** let a loop write into the interior of its result, and slices that only feed an update stay views.

## What each gains

Seconds of executing on one worker, one run each on a busy machine, so read them to a third. The second column has
generated code, unrolling and strips, which arrived together; the programs below it tell them apart.

| | Before | After |
| --- | ---: | ---: |
| `lattice_boltzmann` | 10.1 | 3.3 |
| `fem_newton` | 8.7 | 5.2 |
| `kmeans` | 2.9 | 1.2 |
| `navier_stokes` | 3.7 | 2.4 |
| `particle_in_cell` | 3.9 | 3.0 |

With the splitting of gathers and scatters too, by default on 8 workers, in seconds from submit to result. The columns are from
different machines, and `jax.jit` wasn't run beside them. On the last column's, the lattice by hand took 0.48, 0.39 and 0.55 s by turns, about twice
its time above, and Loomsplit executed it in 0.62, 0.51 and 0.72.

| | 266ea1f, a first run and a second | First runs, before the three later steps below | First runs, with them |
| --- | --- | --- | --- |
| `lattice_boltzmann` | 1.65, 2.55 | 0.49, 0.60, 0.45 | 0.75, 0.61, 0.83 |
| `fem_newton` | 6.79, 6.41 | 1.00, 0.89, 0.89 | 0.93, 0.97, 0.98 |
| `particle_in_cell` | 11.0, 9.48 | 0.53 | 1.00, 0.85, 0.83 |
| `kmeans` | 0.97, 0.92 | 0.37 | 0.39, 0.43, 0.41 |
| `shortest_paths` | 2.04, 1.33 | 1.51 | 2.02, 1.89, 2.06 |
| `amg_cg` | 1.07, 0.64 | 0.93 | 1.09, 0.85, 1.15 |
| `navier_stokes` | 1.18, 0.63 | 2.20, on one worker | 1.22, 1.05, 0.92 |

Small programs on one worker of the quiet machines, in milliseconds a step, one turn each:

| Program | What serves it | 266ea1f | After |
| --- | --- | ---: | ---: |
| A stencil under a mask, 400 x 400 | Booleans in generated code | 0.34 | 0.065 |
| Cross products of `(400000, 3)` | Unrolling | 28 | 2.3 |
| 400,000 products of 3 x 3 by 3 | Unrolling | 14.3 | 5.4 |
| Messages over `(100000, 4, 4)`, with `exp` and `log` | Unrolling | 17 | 4.2 |
| Max-plus product, `(1000, 48, 48)` | Strips | 4.4 | 0.92 |
| Forces from 40 neighbours of 20,000 particles | Both | 29 | 3.7 |
| Gravity between 1,500 bodies | Both | 49 | 3.3 |
| Jacobi with its greatest change, 1024 x 1024 | A fused `max` | 3.8 | 1.8 |
| Jacobi by `.at[1:-1, 1:-1].set` | Placements | 6.4 | 1.9 |
| Shallow water on `(600, 600, 3)` | | 9.5 | 8.6 |
| Ising in `float32`, mostly `exp`; the median of three turns. [Since mended](#random-numbers-in-narrow-lanes). | | 1.6 | 2.0 |

Three later steps:

| Step | Measured on | Without | With |
| --- | --- | --- | --- |
| A point's components stored by one permutation | `tape_bench gravity`, busy machine, best of six, in microseconds | 234 | 185 |
| Fetching 1 KiB ahead | `particle_in_cell` on one worker, two turns, in seconds | 2.85, 3.00 | 2.01, 1.90 |
| | `fem_newton`, the same | 4.65, 4.31 | 3.75, 3.69 |
| Strips of 64 KiB, not 16 | `fem_newton`, the same | 3.75, 3.69 | 3.44, 3.17 |

On 8 workers the last two are within the noise.

## Random numbers in narrow lanes

An Ising step on 1024² points took 1.32 to 1.39 ms with its random numbers given, against 1.79 to 1.89 at 266ea1f. With `ls.random.uniform` in
the step it took 9.9 to 10.3, against 8.0 to 8.3. Threefry's 64 bits gave the whole loop 8 lanes, so `exp` was called on 32 floats, too few for its
four chains. A loop now ends where random bits are narrowed: on a busy machine, best of 12, 3.6 and 3.7 ms became 2.3 and 2.5. Twice the chains
gained nothing, and nor did the interpreter.

## Options not taken, and wrong guesses

- **Gather instructions in generated loops** weren't built. The `take` kernel does an element in 0.5 ns, a strip's result is in the
  cache, and a gather that fails would need its own order of failures. One worker's share of the assembly, alone on
  a core, takes 6.8 ns a triangle in strips at best. A whole iteration by hand takes 8.6.
- **Fetching ahead for every large array** cost a tenth on a stencil in the cache, and half on an Adam step. It is kept for
  strided elements and for strips.
- **A masked store for each component** was no quicker than storing lane by lane.
- **I blamed store bypassing** for slow scatters. Loading eight indices before their updates changed nothing: 0.5 ns a term either way.
- **I expected strips that fit the nearest cache to win.** Larger ones do, probably as each step then reads memory in longer bursts.

## Not done

- **The assembly on 8 workers** isn't within twice the limit: the whole solve executes in 0.54 to 0.77 s, with loading and 7 Newton steps. Each worker stores its terms whole, since its scatter must wait
  for a neighbour's, and reads two copies of the indices. Computing the boundary's terms apart would let the whole chain run in strips.
- **Streaming is a pass of its own** in `lattice_boltzmann`, so a step moves 45 words a cell. It executes in 0.34, 0.39 and 0.45 s, by turns with the limit above.
- `row_cut.cpp` is a second table of how operations split. It could be derived from `graph/layout_rules`.
- A loop that reads a halo or a `roll` along the rows can't join strips, and nor can `segment_sum` or a short sum over the rows.
- **Conjugate gradient still makes three passes.** They move 11 arrays, as the two passes by hand do ([passes.md](passes.md)), and are as quick: with 512 rows
  on 8 workers, 245 and 403 microseconds against 305 and 658 for 2,048 columns, and 10,800 and 12,400 against 13,800 and 12,400 for 16,384.
  Fusing the update of `p` would save one array in eleven, and needs loop state that checkpoints don't name.
- **`matmul`** makes 98 GFLOP/s at 512³ and 78 at 2,048³ in `float64`. On a slower machine those were later 35 and 28.
