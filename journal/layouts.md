# Dividing whole arrays in the compiler

## The problem

Python cut arrays into pinned fragments while it traced ([sharding.md](sharding.md)). So an import or a plain program
couldn't be split, and the shard count was frozen into the graph and its bits. JAX's `cg` took 6.1 s on six workers, 1.7 s
on one, and 0.24 s once rewritten with `ls.shard`.

## Which axes

A layout rule describes an operation as a nest of loops, and ties its operands' axes to them. Three ways of choosing
were considered. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Propagate from hints and large inputs to a fixed point | It needs a seed, and has no way to say that a gather costs more than it saves. |
| Join tied axes into classes, and take the best class greedily | In a transformer the batch axis reaches everything, so it wins first. Then every worker reads all the weights. |
| The same classes as *moves*, and a minimum cut for who takes each | A later class can take operations from an earlier one, and a multigrid's coarse levels can stay whole, with no rule for either. |

Prices are rough, so the search only chooses axes. The width is chosen from the finished plan's predicted time.
A hint is a price too: not following it doubles an operation's time. So a hint that would need a gather loses.

## Halos

There is no halo pass. Slices, pads, concatenations and broadcasts are never stored. A piece asks for a box of its operand,
the request goes through those views, and what comes back is the worker's own tile beside slices of its neighbours'.
Gathers and changes of layout are the same request with a larger box. So any layout is correct, and a poor one is only slow.
That let the simulator try random layouts, which the search would never pick.

Cuts go backwards from a loop's state. Cutting `u[1:-1]` evenly by itself would leave it a row off the `u` that it is put back
into, and cost a second exchange.

## Indices that are inputs

| Option | Verdict |
| --- | --- |
| Inspect them on the workers, before the loop | A halo's size then depends on the data, and shapes, slots and memory plans are static. Not built. |
| Freeze the traced pattern into the graph | What Python did. Another pattern failed the run. |
| **Read them while compiling, and cache the plan by their digests** | Any pattern works. A new pattern costs a compilation. |

The plan holds only the runs of rows that each worker needs. Workers renumber their own indices, so a matrix of 27 million
entries doesn't put 108 MB into its plan.

For places that only the run knows, the first design masked each owner's candidate with `where`, and checked the range with a
copy of the operation on an empty array. Giving the four kernels a *band* was shorter. An owner that lacks a row gives −0,
which is the one float that adding never shows, so the candidates merge like any other sum.

## Measured

One quiet virtual machine of 32 AMD EPYC cores, with `a8f4a36` (release 0.1.0) and `e7058e1` by turns. `bench/annotations.py` on 8 workers
gave these seconds from submit to result, each the best of three in one of three turns.

| Program | 0.1.0, with `ls.shard` | Now, plain | Now, imported from JAX |
| --- | --- | --- | --- |
| `line`, a 1-D stencil | 0.64, 0.67, 0.67 | 0.64, 0.69, 0.65 | 0.64, 0.65, 0.70 |
| `plane`, CG in 2-D | 0.34, 0.40, 0.41 | 0.36, 0.39, 0.39 | 0.36, 0.47, 0.38 |
| `cube`, a 3-D smoother | 0.60, 0.63, 0.76 | 0.50, 0.56, 0.58 | 0.45, 0.62, 0.51 |
| `sparse` CG | 0.64, 1.11, 1.10 | 0.59, 0.59, 0.53 | |
| `dense` CG | 0.53, 0.77, 0.78 | 0.88, 0.63, 0.67 | 0.67, 0.62, 0.64 |
| `gmres`, with its basis as one array | 0.69, 0.84, 1.21 | 0.64, 0.62, 0.65 | 0.59, 0.62, 0.62 |

Two larger programs ran against `jax.jit` on the same 6 cores, with 6 workers, in three turns. Their scripts aren't in the repository.

| Program | `jax.jit` | Imported | With hints |
| --- | --- | --- | --- |
| Beam search over a 6-layer transformer, tokens a second | 70.5, 59.8, 66.8 | 105, 97, 110 | 133, 113, 125 |
| Message passing on a million edges, iterations a second | 69, 66, 57 | 257, 341, 259 | 258, 382, 295 |

So hints still gain beam search a fifth.

## Traps

- Attention was cut into pieces of ten columns, since eight heads divide badly by six. A product's columns are now priced by whole
  panels. The values' cache then goes by heads, and a step sends 5.4 MiB in place of 5.9; the time wasn't measured on a quiet machine.
- A sum over columns, and a product, change their order when one column is left. Pieces keep two. Two mutants hold this.
- `max` gave "either zero", which depended on the order. It now puts −0 below +0.
- An error named the failing operation's shape, which for a piece is the piece's. It was the only difference in the first
  6,000 random programs.
- With fewer rows than workers, a halo was priced as a fraction of a row and dropped, so a cube of 96³ used 96 of 256 workers.
  And a cut through a sum's leaves was priced as imbalance only: a plane of 768² sent 6.4 MiB an iteration in place of 3.0.
- Thirty-two independent small arrays were each cut eight ways, since their `sin` made them look heavy. Whether to deal
  operations out whole now goes by the size of a piece, not by its time.
- GMRES on a grid of 500² took 3.0 s against 1.3 s by hand. A product took its cuts from the vector, whose grid rows end
  elsewhere than the basis's leaves, so every worker copied its whole piece of the basis to shift it by a few elements. Now the
  larger operand decides. The traffic test had missed it: its basis had five rows.

## What crosses between workers in 0.2.0

The compiler splits up to three axes of an array, or leaves it whole where that is quicker. `loomsplit explain` shows
the bytes that an iteration sends. It and a run's status name each line that gathers: one that brings a worker more than its
share of an array, or six shares of scattered rows. Each loop has its own layout, so sweeps along two axes transpose between their loops. Steps, and
indices that rise evenly, count as slices. Along an axis that isn't split, no operation sends anything. Along one that is:

| Operation | What crosses |
| --- | --- |
| Elementwise operations, `transpose`, `broadcast_to`, batches of dense solves | Nothing |
| `reshape`, and joining or splitting up to 32 fields of one size | Little or nothing: each worker has the same part of every field |
| `cumsum`, `prod`, and a float `sum` down a column of up to 2,048 terms | The results so far, from each worker to the next. They work in turn, except in a `cumsum` of integers. |
| `dynamic_slice`, `dynamic_update_slice`, `x[i, j]`, `take_along_axis` | A small block, or the halo that a large one can move over. A large block that can move far gathers. |
| `sum`, `max`, `argmax`, `top_k`, `norm` and their like | A partial result from each worker |
| `a @ b` | The smaller operand, or partial products |
| Slices, `pad`, `concatenate`, `roll`, `x.at[slice]` | Halos, which travel between machines while the rest of a piece is computed. Where hops are slow, sweeps with no sum between them share one deep halo. |
| `A @ x`, `A.T @ x` and `x[indices]`, with known indices | The rows that each worker reads, once for each machine |
| `x.at[indices]`, `segment_sum` and `segment_max`, with known indices | The terms for other workers' places, or the rows that they are made from if those are smaller. For minima, maxima and integers, one from each machine for each place. |
| Minima, maxima and long sums into few places, with any indices | A table from each worker |
| `x[ls.arange(n), j]` and `x.at[ls.arange(n), j]` | Nothing |
| `x[indices]` with other indices | The rows that each worker reads, once for each machine. If `x` is small, or the loop doesn't change it and memory allows, all of `x`. |
| `x.at[indices]`, `segment_sum` and `segment_max` with other indices | The terms for other workers' places, each with 8 bytes more |
| `sort`, `argsort` | Each element twice, with its place. A short row, or one that up to 4 workers share, is gathered if memory allows. |
| A large `solve` | The whole array |

Indices of any shape are known if they are computed from constants and integer inputs alone. Other indices are exchanged in
rounds, so a place that many of them name costs time but no memory. `explain` shows the rounds as a loop, with the most bytes that one can send.
Of minima, maxima and integers, such as distances or labels, a loop sends other machines only what has changed.

Each worker holds consecutive rows of a vector. If a square matrix of up to 32 million entries is badly numbered, the
compiler renumbers it, and the vector travels there and back. `segment_sum(x[sources] * weights, ids)` counts as a sparse product.
