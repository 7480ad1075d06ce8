# Importing from JAX and TensorFlow

All times are from a 32-core machine with a load average of 40 to 100. Import times are processor time.

## One program form between the frameworks and the tracer

The direct way is to walk the framework's graph and call `ls` functions. I didn't build it, for two reasons. It stops at
the first unsupported operation, since nothing after it has a shape. And it can't tell what is dead: a `While` carries
a counter and a trip limit that often nothing reads, and a function may compute results that its caller ignores.

So both importers first make `_foreign/program.py`'s blocks, which have no shapes. One marking pass finds what is
needed, with each loop variable on its own. A fixed point per loop would do the same, but in a stencil over 2,048 rows
the need spreads one row per round. The marking is linear.

JAX's `scan` is lowered into that form too, rather than calling `ls.scan`: unused stacks are then pruned by the same
pass, and the body is traced once, since the jaxpr already has the stacks' types.

## Folding constants with the real kernels

TensorFlow computes shapes with ordinary operations, so those need evaluating while importing. A NumPy version of each
would be a second set of semantics. Instead an operation whose operands are small constants is traced alone, and run
with `run_local`. 2,000 rounds of `Shape`, `StridedSlice`, `Mul`, `Pack` and `Reshape` import in 0.8 s. Results over 64
elements aren't folded, so that `zeros((1000, 1000))` stays an operation.

## Switch and Merge

Each tensor gets a scope in one forward pass. The hard part is which Merges make one branch. I rejected grouping by
predicate on paper: two conds on one predicate can depend on each other, and with two predicates even groups of
independent Merges can form a cycle. Holding Merges back until nothing else can run, and then releasing those of the
earliest name scope, can't form one. If it splits a cond, shared work is repeated and the answer is the same; a test
shuffles the nodes. Branches on one predicate share a list of steps, which each then filters. That is quadratic, and
1,000 conds on one predicate take 1.1 s.

I had assumed that a Merge has two inputs. Freezing a function with `tf.switch_case` showed otherwise: the optimiser
makes `_SwitchN` and one wide Merge. Merges now join opposite arms until one is left.

## Dropped scatters

XLA drops a write that is out of range. For add, multiply, min and max it becomes a neutral update. `set` has none.

| 8,000 iterations, each setting 2 rows of 8,000 x 100 | Cluster, one worker | `run_local` |
| --- | --- | --- |
| Append a spare row, write there, slice it off (commit ee5e22a) | 7.8 s | 30.5 s |
| A dropped write repeats the last kept one | 0.10 s | 4.5 s |

The spare row copied the array twice per iteration. `run_local` still grows with the array's size, as it does for
`ls.scan` (4.1 s on the same shapes, against 0.07 s on a cluster).

## float64 with x64 off

JAX would narrow such an input to float32. Refusing is safe, but makes the first call with NumPy's defaults fail, so
x64 is turned on for the trace. An int64 input doesn't turn it on: `np.arange` beside float32 data would make every
`jnp.zeros` float64, and change the program. It is narrowed in the graph instead, behind a check.

## Import time

`tidewell` (153,510 nodes) took 8.6 s. The profile was flat, with time in odd places such as `np.prod`, which pointed
at the garbage collector. With it paused, and one walk of the stack less for each operation, it takes 5.7 s; the
40,269 operations from JAX went from 1.6 s to 1.1 s. The frameworks take 51 s and 7 s to build those graphs, so I
stopped there. `ls.trace` makes the same `tidewell` in 0.6 s.

On 64 workers the imported `tidewell` first ran in 5.8 s against 1.8 s for the traced one, and I suspected the dropped
`Identity` nodes. But `loomsplit explain` differs only in one column of memory, both send 1,866,817 data messages, and
the bits are equal. Three more pairs (imported, traced) took 14.7 and 33.4 s, 3.9 and 3.9 s, 13.4 and 8.5 s: that
was load. Node names as source lines make the file 3.4 MB instead of 1.4 MB, which buys errors that name the node.
