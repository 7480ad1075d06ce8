# Whole arrays

*Superseded by [layouts.md](layouts.md) and [hints.md](hints.md): the compiler now splits whole arrays.*

The aim: conjugate gradient in a dozen lines, within 10% of the version pinned by hand, with the same bits on any number of
workers.

## Expand while tracing

The number of shards decides the order of sums, so it is part of the graph. I made each operation on a sharded array trace
as pinned operations on its parts. The interpreter, the partitioner, its verifier and the runtime then see nothing new, and
equal bits follow from what they already promise. I didn't build the alternative, a sharding pass in the partitioner: the
interpreter would have had to repeat its order of sums.

Rules hang on the graph's operations (`apply`), not on the Python functions. So `mean`, `logsumexp`, `roll`, and later
`norm`, `scan` and `x.at[1:-1]`, worked with no rule of their own. An operation without a rule gathers.

## Stencils

Slices, `pad` and `concatenate` along the split axis are lazy views. Three choices sit on top of that, and
`alternatives/sharding_choices.py`, in commit `4eb0a45`, takes out one at a time. For `cg` on 64 workers, before the partitioner had mirrors:

| Version | Operations in the plan | Sent in an iteration |
| --- | --- | --- |
| Pinned by hand | 1,859 | 378 values, 1,010 KiB |
| Sharded | 1,861 | The same |
| Slices stay where their rows lie, and aren't centred | 1,925 | The same |
| Each slice fetches its own halo | 1,925 | The same |
| Padding that a slice takes off again is still made | 1,923 | The same |

I expected the uncentred version to send more. Here it doesn't; each choice saves one operation a shard. Centring stays also
because it makes the split of `u[2:] + u[:-2]` independent of which operand comes first. The two extra operations make the
rows of zeros at the ends, which are constants by hand. With mirrors, the plans have 2,111 and 2,113 operations, and both
274 blocks and at most 370 messages an iteration.

Timed alternately, as the median of sharded over pinned for each pair. The machine's load was 70 to 150 on 32 cores.

| Workload | Workers | Pairs | Ratio |
| --- | --- | --- | --- |
| `cg`, 100 iterations | 8 | 40 | 1.086 |
| `cg`, 300 iterations, with mirrors | 8 | 40 | 0.997 |
| `cg`, n = 256 on 4 devices | 1 | 20 | 0.994 |
| `nested`, twice | 8 | 40 | 1.007, 1.007 |

After the 1.086 I suspected fusion, since the sharded graph has `pad` and `concatenate` between its additions. But groups form
by data flow, not by order, and one worker shows no difference. On 64 workers single runs took from 0.33 to 6.9 s, so only
the best times say anything (0.340 s pinned, 0.332 s sharded); both made 189,126 data messages.

## SciPy matrices

A vector's layout can be a renumbering, and it wins wherever it meets an even split. Loop state takes it by tracing the body
again, as for weak scalars. So vectors are permuted before the loop and after it, and never inside. For `matrix-cg` on 64
workers:

| Version | Operations | Sent in an iteration | Sent once |
| --- | --- | --- | --- |
| Consecutive rows | 5,189 | 4,284 values, 7.7 MiB | 126 values |
| METIS, renumbering pair by pair | 9,800 | 574 values, 124 KiB | 8,190 values |
| METIS, renumbering through one device if a part has over 16 partners | 1,610 | 574 values, 124 KiB | 315 values |

My first limit allowed pairs up to 64 x 64, and moving `b` into place was then 84% of the graph. Going through one device is
safe for memory, since the matrix, and so any vector, fits in a graph file.

METIS's split is kept only if a rough cost says that it saves 5%. The weights in `rows.py` are guesses, not fits. The test
matters most for a diagonal preconditioner, whose graph has no edges, and for banded matrices, where it also skips METIS:
a million rows trace in 0.3 s in their own order, and in 3.6 s shuffled (METIS 1.2 s, the two cost estimates 1.0 s).

An input that meets a renumbered vector inside a loop needs a `take` there. `take` can fail, so the partitioner didn't hoist it.
It now does when the indices are a constant in range.

SciPy calls `np.asanyarray(x)` in `A @ x`, and defers to `x` only if that gives a 0-d object array. `Array.__array__` gives one
to SciPy alone, and its clear error to everyone else. Seen to work with SciPy 1.10.1 and 1.17.1.

## Left to do

- A halo of a renumbered vector is a `take`, not a slice, so it isn't mirrored. On 8 workers, `matrix-cg` takes 2.6 times as long as
  the matrix-free stencil of the same size; I didn't separate the kernel's share from that of the halos.
- A matrix that is an input ([first-use.md](first-use.md)) is split in consecutive rows, without METIS.
- `cumsum` and `sort` along the split axis, and scatters, gather.

The property tests, at 15 times their usual examples, found one bug: `dynamic_update_slice` recursed for ever when the array
and the update were split on different axes.
