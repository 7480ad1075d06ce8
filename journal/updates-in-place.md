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
