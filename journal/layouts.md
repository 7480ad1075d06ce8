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

## Traps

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
