# Failing in program order

## The problem

The first worker to meet a failure ended the run. With errors at iterations 17 and 18 on two workers, 39 of 100 runs
reported 18. A value that was logged just before a failing check was lost, and values from after it could be shown.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Stop at a failure, and wait until the others fall silent | A block mixes early and late operations, so an early one can wait for a value that the failure withheld. A later loop may never fall silent. |
| Poison values, as dead tensors do | Poison would have to pass through fused loops one operation at a time, and every slot and packet would pay for a flag. |
| Run again in order, from a checkpoint | The graph may not fit one worker, and the log would still have to be taken back. |
| Show values at once, and retract them on a failure | Whoever follows the log sees values that the program never logs. |
| **A failed operation gives zeros, and everything carries on** | |

With zeros, the loop protocol and its proof don't change: a failing run is an ordinary run of a slightly different
program, which agrees with the real one up to the first failure. One notion, a worker's frontier, then says both when
the failure is certain and when a value may be shown. It replaced three rules of thumb for ordering logs, and the ban on
lanes in loops that log.

The price is that a value or an error waits for all earlier loops, even independent ones. Any promise of the
interpreter's log has that price. So that their checkpoints needn't wait too, held values are stored with them, up to 4 MiB.

## What went wrong on the way

- Quick tasks always went first, so a scalar loop that never ends hid the failure of an earlier large `check` for ever.
  That was so before this change too.
- Strands ran a frame's tasks in order of hops, which could put an early `check` behind a later endless loop. The
  simulator's new programs found that at seed 130. Stages now sort by loops first.
- I took scope 1 for a loop's body. In the root it is a branch's arm, and the frontier stuck on a dead one.
- Cutting a block's run into three calls, for long blocks, cost 7% more instructions in a loop of tiny tasks.
  Flattening `FrameRunner::run` took that back.

| Instructions an iteration (callgrind, executors in one process) | Before | First version | Now |
| --- | --- | --- | --- |
| One worker, arrays of 8 | 3,174 | 3,389 | 3,109 |
| Four workers and a global sum | 20,065 | 21,162 | 19,745 |

## What is left

A later block that a worker began before any failure was known runs on until one is. If that worker is needed to reach
the failure, the error comes late by that block. A test with a product of many minutes after a failing loop showed it, on one worker.
Running other tasks beside a long block would cure it, but needs a second scratch area in the memory plan.
