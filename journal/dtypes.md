# Ten more dtypes, and no more arithmetic kernels

A fifth of the calls in JAX's own tests were refused for their dtype, `jax.random` needs unsigned integers, and a Helmholtz
solve had to be written in two real halves. Every kernel is compiled for each dtype and three instruction sets, and the
partitioner, the tapes and the long sums each know the five that there were.

All times here are processor time on one core of a busy 32-core EPYC with AVX-512, by `python -m bench.dtypes`. Ranges are of
three runs. Differences under a quarter are noise.

## Where the arithmetic lives

| Option | Why, or why not |
| --- | --- |
| Kernels for all fifteen | Three times the kernels, machine code for each, and accumulators for complex sums. Not built. |
| Widen at the client, and keep five dtypes in the graph | Nothing stays small, and files and the page would show the wrong dtype. Not built. |
| **Storage dtypes**: the graph moves and converts them, and tracing spells out the rest | Kept. Movers now go by width, so there are as many as before. Fused loops keep the wide values in registers, so rounding after each step costs no memory. |

With the casts and the products below, the AVX-512 kernels grew from 612 to 822 KB. The rules are two Python files.

A complex array is two real nodes from its input to its output, also in a loop's state. So long sums, packed sparse products, halos
and machine code serve it unchanged. The complex dtype is in the graph only so that inputs, outputs, logs and saves have NumPy's
layout without a case of their own. The price is that a complex input is held twice, as given and in parts.

- A real factor is promoted as in NumPy, with a zero imaginary part. Leaving that out would turn `sqrt(-1 * z)` to the other
  side of its cut. Only sums of products skip it, since they start from +0.
- Pieces of a `take` are merged by adding -0, which storage dtypes can't. They are cast, added and cast back. The simulator found two
  more places that assumed arithmetic: neutral arrays and labelled terms.
- The header's version is outside the checksum. Once 2 and 3 were both valid, one flipped bit passed, so the version must now be
  exactly what the dtypes need.

## Narrow weights

Milliseconds for a matrix of 8,192 by 8,192, with `float32` vectors.

| | `W @ x` | `x @ W` | `W.T @ x` | `X[8] @ W` | `W @ X[8]` |
| --- | --- | --- | --- | --- | --- |
| `float32` | 11-12 | 11-12 | 19-23 | 16-19 | 20-35 |
| `float16`, cast in the loop and left to the tape (one run, wall time) | 13 | 25 | 15 | 35 | 44 |
| **`float16`, widened by the product** | 6-8 | 7-8 | 10 | 14-16 | 35-38 |
| `bfloat16` | 7-8 | 6-7 | 10-11 | 13-20 | 34-43 |
| `int8` | 4-5 | 4 | 7-8 | 14-15 | 28-36 |

At first the cast was hoisted like any invariant: `float32`'s loop, with three times the halves' memory. `widen_late` moves it back to
its readers, and `lean_matmul` takes it in. The steps after that, on `W @ x` for `bfloat16`, by the kernel alone:

| Step | Against `float32` |
| --- | --- |
| Widen on loading | 1.6 times slower: GCC no longer unrolled the rows, and the sums went through memory |
| Unroll by pragma | 1.3 times quicker |
| Blocks of 8 rows, since a leaf of halves is only 1 KiB | No clear change |
| Fetch 1 KiB ahead | 1.5 to 2 times quicker |

**`W @ X` with a few columns is 1.6 times slower than in `float32`.** Its loop reads single elements of `W`, so blocks are widened
first, and that doesn't overlap the arithmetic. Blocks of 16, 32 and 128 rows were alike. Batched products keep a cast of their own.

## Complex solves

Milliseconds an iteration of CG, on a million rows of five entries.

| | By hand | `ls.solvers.cg` | SciPy |
| --- | --- | --- | --- |
| Complex matrix | 16-18 | 19-22 | 20-27 |
| Real matrix, complex vector | 12-13 | 12-16 | 28-46 |
| All real | 5-6 | 4-5 | 11-13 |

A complex product is four packed real ones, which read each entry twice; a kernel of its own would move under half the bytes. Two
products with a matrix of two columns were slower (31 ms against 16 to 25), since those aren't packed.

Solvers first saw the two parts as one real vector. That is exact for CG and MINRES, and seemed good enough for the others. It
mirrors the spectrum, though: on a damped Helmholtz problem GMRES took 6,792 iterations for SciPy's 190, and BiCGStab failed. With
conjugates in their products they take 190 and 166.

## The earlier functions

Checked on 500,000 values of all sizes, against libm and SciPy: inverse trigonometry, `tan` and `cbrt` are within 1 ULP, `erf` within 2,
and `erfc` and `lgamma` within 3 (of 1, near its zeros). On Hilbert's, graded, singular, huge
and tiny matrices of up to 100 columns, `qr`, `svd`, `eigh` and `lstsq` leave residuals of at most 22 epsilons.
