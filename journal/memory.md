# Plans that claim about what a run uses

**Problem.** A plan counted every slot in each of a frame's *K + L* steps, and each carried value twice more. That was
true, since any task may run as soon as it is ready, but runs that fit were refused and idle clusters blocked.

| Run: MiB on the fullest worker | Planned before | Planned now | Growth of peak RSS now |
| --- | --- | --- | --- |
| A map over 128 MiB a worker, ending before its first checkpoint | 8,960 | 448 | 256 |
| The same, with checkpoints | 8,960 | 448 | 450 |
| Heavy `tidewell`, 60 iterations, 8 workers | 33,462 | 528 | 356 |
| A ring that passes on 64 MiB a worker | 8,961 | 586 | 477 |
| A scan that stacks 512 MiB | | 1,097 | 581 |
| The gradient of 50 Sinkhorn steps on 1,500 points, no checkpoint | | 1,862 | 928 |
| 16 GiB of state on 8 workers of 8 GiB, no checkpoint | | 4,164 | 2,052 |

One run each, on one machine with one storage node. A run that ends before its first checkpoint leaves that copy unused,
which is the factor of 2 in the last rows. These plans precede the [overhead](#overhead).

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Narrow every window to 1 or 2 | It still counts each slot, so an array that is updated in place costs two to six times its size. It doesn't stop an update from overtaking a read. |
| A budget at run time, which only the oldest task may exceed | The executor would have to know the oldest task across frames and lanes, at every step. Whether an update copies would depend on timing. |
| One fixed order for all of a worker's tasks | A worker that is both the first and the last stage of a pipeline would empty it, and lanes couldn't overlap. |
| **Strands: a fixed order for the tasks that touch large values** | Light loops keep their freedom, and a pipeline orders only its state. |

The plan's order is one that all workers share, so a strand adds no cycle. The walk counts each filled slot as a buffer,
which spares it an analysis of sharing. That has one exception: two inputs of a block that are one buffer, as `r` and `p`
are when conjugate gradient starts. Neither can be overwritten, so the block would take a third. `separate_twins` copies
one first. The simulator's `memory` check compares buffers with their own part of the plan, since its values are so small
that the allowance for tables would hide dozens.

## What went wrong on the way

- The first plans left out the store's client. A checkpoint of 128 MiB took 64 MiB more, in requests.
- Windows were first narrowed whenever they cost over 4 MiB, with an exception for workers that only feed others. That
  changed the window of small benchmarks for no gain. Leaving plans under 64 MiB alone replaced the exception too.
- `pipeline`, `solves`, `nested` and `refine` keep their windows. Timings beside a load of 50 varied fivefold between
  runs of one commit, so they show nothing about speed.

## Overhead

A worker that kept 1 MiB of state grew by 8.0 MiB against a plan of 6.1. Deep halos were blamed, and capping mirrors made the
test pass. But a mirror had only removed the 32 messages whose allowance hid the gap: with a window of 1 it was back.

| KiB on the worker that produces, one run each | Planned then | Grew |
| --- | --- | --- |
| With the mirror, and no checkpoint | 6,232 | 2,448 |
| The same, with frequent checkpoints | 6,232 | 8,044 |
| No mirror, a window of 1, frequent checkpoints | 9,309 | 10,008 |
| 2 KiB of state | 46 | 1,012 |

By `smaps`, the gap was three further copies for quick checkpoints, up to 0.5 MiB of rings, up to 0.7 MiB of the program's
pages, and 0.1 to 0.3 MiB of stacks and heap. The speed probe ends before a worker joins. `Memory::overhead` now counts
these. It is added after the windows are chosen, and only as far as the worker has room, so no run is narrowed or refused
for it. It stops at 16 MiB: counting all the copies would more than double the plan of a large state, and a worker
with 255 neighbours would charge each run 128 MiB for rings that they all share.

## What is still loose

- Overhead beyond 16 MiB is in no plan. The scheduler counts quick checkpoints' copies by themselves, so small ones count twice.
- A large value from another worker is counted in every step of the window, at both ends.

## What a plan claims in 0.2.0

**Memory.** A plan states an upper bound for each worker, and a run starts only where that fits beside the other runs.
The bound is what the run can hold at once, a copy of each loop's state, values on their way to the log or the store, and up to 16 MiB of overhead: threads, shared memory and
quick checkpoints. Copies beyond that, or for other runs, use memory that no plan needs, and a worker's `planned_bytes` includes them.
Windows shrink until the plan fits. If that isn't enough, the plan is made
again so that it keeps no array for longer than the program does. A run that still fits none of its candidates
fails, and says how much it needs. If lost or drained workers would make it fit, it waits for them. A lost worker is
forgotten after 10 minutes.

## Claims against use, again

[bundles.md](bundles.md) found eight of sixteen programs within 1.5 times their use. The benchmark was wrong twice. It compared a team's first worker's use with that one's share of the claim. And its cluster had one storage node,
where a plan allows for requests to two of three. Corrected, twelve were within 1.5, and the others at 1.53 to 1.78.

Overhead had up to 13 MiB for quick checkpoints' copies, which the scheduler also counts. Copies that don't fit there whole now get none of it.

After that change, in one run each, twelve are within 1.5 (`logistic_lbfgs` only just). `amg_cg` has 1.62, `lattice_boltzmann` 1.66, `shortest_paths` 1.77 and `molecular_dynamics` 1.79. Those claim 30 to 54 MiB a worker more than they use,
which is less than a plan's allowance for requests to the store. That is a bound for a slow store, so it stays.
