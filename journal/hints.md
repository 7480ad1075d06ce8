# Python without shards

*What it leaves undone for shuffled matrices and message passing is superseded by [sparse-products.md](sparse-products.md).*

Once the compiler split whole arrays, the expansion of [sharding.md](sharding.md) could go: 1,200 lines, and the reason
for most of the package's import circle. Commit `4eb0a45` is the last that has it. Times below come from a 32-core machine
at a load of 40 to 75, so trust only their ratios, and those roughly.

## What was lost

METIS no longer renumbers a shuffled matrix. The order of a long sum follows the user's positions, so vectors in another
order would have to be put back for each dot product. The first design measured 124 KiB an iteration with METIS and
7.7 MiB without, for `matrix-cg` on 64 devices. Until the compiler permutes rows itself, users must renumber.

## Sparse matrices

A matrix is a pattern and a vector of entries. Loops carry only the entries: a carried pattern would hide the indices from
the compiler, and every product would gather.

The compiler doesn't hoist what can fail, and every operation with indices can. So the tracer places them itself, before
the outermost loop that their operands lie outside of. A Jacobian's diagonal is then made once for each Newton step, even
if the inner solver asks for it.

| Question | Choice | The other option, only reasoned about |
| --- | --- | --- |
| `A.T @ x` | A lookup and a `segment_sum`, with no preparation. `tocsr()` sorts on request. | Always sorting costs a sort on one worker even for one product. |
| `A + B` of patterns that are inputs | Room for all entries of both. Those of one cell are added into its first place. | Leaving both in place gives `a*x + b*x`, which cancels differently, and a wrong `abs`. |

For a 5-point matrix of 590,000 rows on 32 workers, each worker sends 12 KB in an iteration of CG with `A`, `A + B` or
`A.T.tocsr()`, and 26 KB with `A.T @ (A @ p)`. Compiling took 0.1, 2.0, 0.9 and 0.5 s: the sorts show.

## Tracing once

`scan` traced its body once to learn the stacks' types, and once to keep. Now the builder can add state to a loop that is
open. TensorFlow's arrays of unknown shape use the same call. `cond` adds its casts to the first arm afterwards.

One case is left: a Python scalar in the state that takes another dtype ([weak-state.md](weak-state.md)). The body has
seen the first dtype, and may have called `zeros_like` on it, so patching the graph could give a wrong value silently.
Instead, while an outer loop may still be traced again, an inner one only reports its types. Twelve such levels call the
innermost body 13 times, not 4,096. Scans that stack outputs and also change a scalar's dtype still double.

## JAX

`shard_map` could be unrolled for each device, or batched. Unrolling would fix the width in the graph again, and needs
loops that run all devices in step. So the body is traced again under `vmap`, whose rules already turn collectives into
sums and moves. A branch on the device's index then computes both arms.

I expected imports to gather. None of 13 programs did; they copied:

| Form | Cost | Now |
| --- | --- | --- |
| `jnp.take` along an inner axis | Two transposes of each key and value cache a step, around the mask | None |
| `dot_general` | Transposed the larger operand, such as GMRES's basis | Takes the order, or the stack of matrices, that copies least |
| `vdot` | Flattened the grid, which keeps the sum from fusing with the stencil | Sums over the grid's axes |

One gather was our own. `ls.stack` joined its parts and reshaped, which ties only the new axis, so a Krylov basis made that
way sent 500 KiB an iteration. With an axis added to each part it sends 112 bytes.

Message passing on a million edges writes and reads an array for each edge, 64 MB here. `spmv` now takes several
vectors, which avoids that for a sparse matrix: on 6 workers it went from 1.0 to 2.8 times `jax.jit`, while the import, whose code
didn't change, measured 1.05 and 1.4 in the same two runs. The edges were constants. Nothing yet turns a lookup, a product and a
`segment_sum` into `spmv`. The importer would have to sort the edges in each run; the compiler knows when they are in order.
