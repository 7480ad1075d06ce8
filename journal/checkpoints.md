# A checkpoint is a fact about one loop

## The problem

With 32 iterations in flight in each of three nested loops, there is no moment at which the workers are "at" one iteration.
A restart must also work on fewer workers, with another placement.

## Options

| Option | Why not |
| --- | --- |
| Stop and drain the cluster, then save | Stalls the loop for a write, and ties the state to the placement. |
| A consistent cut with markers (Flink) | Values on feedback edges must be logged too; also tied to the placement. |
| Only the outermost loop | `tidewell` has 4 outer steps; a long inner solve would be lost whole. |
| **The carried values of one instance before one iteration** | Chosen. |

Only the last was built. Runs are deterministic, so the fact holds in every attempt. A restart runs the graph from the top
and jumps where it has a fact, so nothing in flight needs saving.

## Rules that a counterexample forced

From the protocol model, 200 seeds each:

| Without the rule | Seeds that fail |
| --- | --- |
| Name a checkpoint by the path of iterations, not the instance's number | 128, 31 of them with wrong outputs |
| The scheduler fixes one resume list; a worker never skips a damaged piece on its own | 28 |
| Every participant, not just the homes of state, must have finished earlier iterations | 1: an operation that would have failed the run never ran |

The model also showed that a counted outer loop with K = 32 and 30 long iterations saved the outer loop not once in five
intervals (with K = 2, four times): the leader had released every iteration at the start. The leader now paces itself to
half an interval ahead; see [window.md](window.md).

## Additions

- The leader marks nothing new until the last checkpoint is settled. If each worker simply skipped a checkpoint while still
  writing the one before, a slow store could make different workers skip different ones, so that none ever completed.
- An instance that has saved also saves its exit. Otherwise a restart redoes up to an interval for each finished inner
  instance since the outer checkpoint, not one in all.
- State that a body passes on unchanged is not saved: a solver that carries its matrix would write it every interval.
