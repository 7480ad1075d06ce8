# Traced programs in the simulator

The simulator's own programs have arrays of a few hundred elements, and 20,000 operations at most. So they never reach what
begins at 256 KiB, such as strips, or what only the tracer writes, such as a solver. Real clusters reach both, but have one
machine, one order of events, and no check of frontiers.

| Option | Programs a second on a core | What it reaches |
| --- | --- | --- |
| Larger arrays in the C++ authors | | Strips, but still only the spellings of those authors |
| Traced programs on a `LocalCluster` | | One machine, and outputs alone |
| Traced programs by `simulate --program` (kept) | About 4, each with 3 to 5 attempts | Any machines, restarts on other widths, and every check |

Only the last was built. About 30,000 programs gave no wrong value. They found two wrong errors, both older than the passes that were suspected.

| Finding | Cause | Mend |
| --- | --- | --- |
| An index failed behind every frontier, in 4 programs of 3,500 | Strips open with a copy that has their scatter's node. A task's position was that of its tape's first call that may fail, and so the scatter's. | The least position |
| `2 ** x` named another exponent than `run_local` | It is divided along any axis, so the first piece to fail needn't have the first element | The error names no element |

Two alarms were the simulator's own: it compared logged NaNs before making them canonical, and it doesn't join the pieces of an `ls.save`.

## The compiler's loops

The monitor had exempted rounds from its checks of trips, windows and tags, as the program has no such loop. Now the reference also runs
the graph as `expand` leaves it, which gives their instances. A needless round that `expand` itself wrote would still pass.

## Pipelined conjugate gradient

In 29,000 small solves no method claimed a convergence that it hadn't reached. But pipelined CG often ran to `maxiter` where the others
converged: it restarted at a fixed residual, and an ill-conditioned matrix stalls above that. It now also restarts when a step's length changes
sign, which a definite matrix never causes. Of six right sides, at `rtol=1e-10`:

| Matrix | Classic | Pipelined before | After |
| --- | --- | --- | --- |
| `1138_bus` | 6, in 3,492 iterations | 0 | 6, in 8,002 |
| A line of 3,000 points | 6, in 3,000 | 0 | 6, in 6,786 |
| 40 eigenvalues over ten decades | 6, in 528 | 0 | 0 |

## Picked rows

`explain` had stopped counting rows that are picked from under half of a piece, so 20 random neighbours on 64 workers brought each
17 shares unnamed. They now count a quarter, which names more than six shares and leaves a matrix of three entries a row alone.
