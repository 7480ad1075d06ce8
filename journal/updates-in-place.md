# Indexed updates in place

**Problem.** `scan` writes one row of its stacked output at each step. The single-machine run gave every result a buffer of
its own, so each step copied the whole stack twice: once in the update, and once to carry it. Timing showed the reference
up to 35 times slower than a cluster, whose tapes already overwrite dead operands.

| Program (load about 100 on 32 cores, one run each) | `run_local`, copying | In place | Cluster, execute |
| --- | --- | --- | --- |
| `scan` over 100,000 scalars | 4,101 ms | 18 ms | 61 ms |
| `scan` over 2,000 rows of 1,000 | 5,174 ms | 104 ms | 174 ms |
| 2,000 times `x.at[i, j].add` in 1,000 by 1,000 | 1,309 ms | 41 ms | 85 ms |
| 1,000 times `x.at[:, j].set` in the same | 637 ms | 33 ms | 101 ms |

**Choice.** The reference is what everything else is compared with, so it shares no analysis with the tapes, and does the
least that removes the quadratic cost: only scatters and `dynamic_update_slice` reuse a buffer, and only as its last reader.
A property test runs random loops with shared, swapped and nested state against plain Python. Commit 5bebb96 has the copying
version.

`scatter` takes flat places among an array's leading axes, and not an axis, so that a column or a pair of index arrays
needs no transpose or reshape of the large array. `ravel_index` makes the places, and checks each axis: without it,
`x[0, 3]` in a matrix of three columns would be `x[1, 0]`.

## Branches, inner loops and reads

Filling 8,000 rows under a `cond` took 17 times as long as 2,000 in `run_local`, and in an inner loop 15 times. The causes:

| Cause | Change |
| --- | --- |
| The reference gave each param and result a fixed buffer, and copied into it. | It counts the holders of buffers, and lets go of each value after its last use on the path taken. |
| On a worker, the dead arm's reader and a loop's entry held the array until the step ended. | They let go at once. |
| The program read the old array after updating it. | `prune` moves the read up, so all ways of running agree on the order. |
| A read waited for another worker, was sunk into a later block, or was left a view. | The update waits for earlier reads, in its step by `EarlierReads` and across steps by a [strand](memory.md). |
| A reshape that left its block was a copy. | It calls the kernel, which does nothing in place. |

A read isn't moved past a `check` or a logged value, since it could then fail before them. Such a program still copies.

Counting holders has a price where operations are tiny: `run_local` takes 1.2 to 2 times the processor time on `tidewell`
and `refine` with 4 devices (best of five, on a loaded machine).
