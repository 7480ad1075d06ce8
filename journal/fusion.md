# Fusion: generated machine code, with an interpreter behind it

## The problem

The first tape (commit d9529ca) called one kernel for each operation and copied every pad and slice. One worker's share of
an iteration took about 2 to 3 times as long as the hand-written loops of the MPI peer, so no network could have reached
the speed goal. A row of 128 doubles is 16 vectors: each operation is a few nanoseconds of arithmetic inside a call, two
loads and a store.

## Options

`lower` is the same for both: it finds views and groups, and writes each group as a formula over registers.

- **An interpreter over tiles** of 512 elements, calling the kernels' loops. No compile time, any operation, any processor.
- **Machine code** from xbyak. A formula's registers are vector registers, up to eight independent vectors at a time.
  xbyak and not asmjit because `lower` has already allocated the registers, so an assembler is enough. asmjit wasn't tried.

Microseconds for one run of a block (`bench/tapes.cpp`), best of three rounds taken by turns, on an AMD EPYC with AVX-512.
The machine had up to three runnable processes a core, so differences under 20% mean nothing.

| Block | Operations | Unfused | Interpreter | **Generated** | Generated, AVX2 | Hand-written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `tidewell`, 32 rows of 128 | 612 | 15.6 | 14.6 | **5.1** | 5.4 | 8.2 |
| `tidewell`, 32 rows of 2,048 | 612 | 243 | 173 | **78** | 85 | 123 |
| `cg`, 16 x 1,024 | 25 | 64 | 38 | **14.6** | 16.9 | 22.6 |
| `refine` | 625 | 10.6 | 6.8 | **0.96** | 2.5 | 3.3 to 4.9 |
| `nested` | 5 | 0.078 | 0.095 | **0.027** | 0.030 | 0.44 |
| 7-point stencil, 20 x 30 x 50 | 16 | 96 | 57 | **23** | 26 | |
| Adam step, 1,000,003 `float32` | 12 | 2,263 | 2,508 | **412** | 433 | |
| Softmax, 37 x 333 | 7 | 29 | 29 | 29 | 41 | |
| Distances, 1,000 rows of 3 | 3 | 10.2 | 9.0 | **4.5** | 4.6 | |
| Scalars | 40 | 0.32 | 0.32 | **0.067** | 0.063 | |

The last column is the MPI peer on one rank (AVX2 with FMA; for `cg`, cut to 16 rows). It is the mean over a whole solve, best
of 15, and includes MPI's calls to itself, which are nearly all of `nested`'s figure. Ours is the best batch of 0.2 ms, which a
busy machine favours. So read it as "at least as fast", not as 1.6 times faster. The generator was not tuned to the last five
blocks. Softmax is all `exp`.

| Compile time, microseconds | `lower` | Unfused `lower` | `Program` | Unfused `Program` |
| --- | ---: | ---: | ---: | ---: |
| `tidewell` | 154 | 217 | 40 | 60 |
| `refine` | 62 | 150 | 224 | 85 |
| `cg` | 10 | 6 | 46 | 3 |

That is 0.25 microseconds an operation, or 20 ms for 80,000. All ten tapes of one worker of the real 64-worker `tidewell`
plan bind in 0.32 ms; each of its inner blocks has a single formula, which all its rows share.

Generated code wins by 2 to 7 times wherever it applies, and its compile time is repaid in tens of iterations; a block of five
operations needs 250. The interpreter stays for what the generator doesn't cover. `alternatives/interpreter-only.patch` makes
it the only engine.

## What the design turned on

- **Pads as masked lanes.** Cutting a row of 128 at its pads gives loops of 1, 126 and 1 elements, which breaks up the lanes of
  a fused sum. So a load has segments: only the first and last vectors are masked, and only the outer axes are cut into boxes.
- **The order of sums was chosen for this** (see `kernels.md`): a loop gives one sum for each leaf of each row, and the ordinary
  kernel adds those.
- **Groups form backwards.** An operation joins the first group that reads it, so no test for cycles is needed and `lower` is linear.
- **Pointers come from a table at each use**, which costs one load for up to eight vectors and needs no allocation of general registers.

## Wrong guesses

- I expected the interpreter to get most of the gain on large arrays. It gets 1.4 to 1.7 times on the stencils, by not copying
  views, and nothing on Adam. Its profile there is mostly the operations that first touch each array, so I suspect that
  it waits for one stream of memory at a time.
- The first interpreter took one row at a time. On rows of 3 that was 37 to 52 microseconds, against 15 unfused. It now packs
  short rows into one tile.
- Reading through every view is not linear: 19 different pads of one array of four axes would make 8,000 boxes. Past 64 boxes,
  the operands are copied.

## Calls from generated code

One `exp` used to send its whole group to the interpreter. The generator now spills the live registers, calls the kernel's own loop on
up to eight vectors, and reloads. So there is still one source for each function's bits. It also has integer `+` and `-`, `is_finite`
and casts of booleans. The interpreter keeps rows under 16 elements, which it packs, and formulas in which over a third of the
instructions are calls; I didn't tune those two limits. Microseconds, taken by turns:

| Block | Before | New functions and `top_k`, interpreted | **Generated** |
| --- | ---: | ---: | ---: |
| Stencil, `exp` and a sum, 16,384 | 35.2 | 28.8 | **20.7** |
| GELU, 128 | 0.85 | 0.35 | **0.29** |
| GELU, 16,384 | 104 | 38.6 | **36.4** |
| Softmax, 37 x 333 | 24.1 | 19.1 | 19.4 |
| A worker's block of `beam` | 26.5 | 20.6 | **20.5** |
| Most of the leader's block of `beam`, 64 workers | 13.4 | 8.0 | **7.7** |

Calls pay where there is arithmetic around them; most of the gain elsewhere is the functions'. Binding a tape with such a formula takes 15 to 35
microseconds. Two thirds of the `beam` worker's block is its `matmul`, and on a busier machine the block took 24.

## Checks

Random blocks run against the unfused kernels on every engine, between guard pages, with overwrites taken and refused at random.
20,000 pass, and 4,000 under the address and undefined-behaviour sanitizers. Five deliberate bugs (two in the rule for overwriting, an
early reuse of scratch, a dropped NaN in `maximum`, the wrong lane in a sum) were each caught within the first 114 blocks.

## Not done

There is no generator for ARM. [short-axes.md](short-axes.md) has what came next.

## What 0.2.0 fuses

A worker runs each block of operations as a tape (`src/tape/`). `run_local` doesn't, so comparing the two tests it.

| In the graph | On a worker |
| --- | --- |
| `broadcast_to`, `pad`, `concatenate`, slices, and most uses of `reshape` | Read through by the operations that use them, with no copy. Arrays of over 4 axes, over 12 pieces, or in pieces and with over 32 readers are copied once. So is a `transpose` of the last axis. |
| Elementwise operations of one shape, `add_n` of up to 32 arrays, and a float `sum`, `max` or `min` of their last axes | One loop, of up to 1,024 operations. Only values that something else reads are stored. A loop that makes most of a grid, as in `u.at[1:-1].set(...)`, writes straight into it. |
| Work along short axes, as in shapes `(n, 3)`, `(n, 3, 3)` or `(9, n, n)`: broadcasts, reductions, `argmin`, small products, `stack`, `roll` | Unrolled into the same loop, which runs along the long axes. The limits are 64 elements at a point, and 32 terms in a sum. |
| A chain of operations that each work row by row: loops, `take`, `matmul`, `sort`, solves and reductions, ending perhaps in a scatter or a long sum | Done for a strip of rows at a time. What passes between them stays in the cache, and is never stored whole. |
| A loop | Machine code for AVX2 or AVX-512, shared by the block's alike loops. It is never writable and executable at once. For an operation that has no instruction, such as `exp` or `%`, it calls the kernel's loop. |
| A loop of booleans alone or largely of such calls, another processor, or a system that forbids generated code | The kernels' own loops, on 512 elements at a time. |
| A result whose operand is not read again | Written in its place. |

`LOOMSPLIT_TEST_BLOCKS=20000 build/release/tape_test` compares random blocks with the unfused kernels.
