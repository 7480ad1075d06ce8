# What a restart would redo

## The problem

A move waited a second for the outermost loop's checkpoint, and then went ahead without it. The figure in the status was the time since
any checkpoint. Both spoke of one loop, while a restart runs the whole program from the top. So a run that was set aside lost 27 s of outer
iterations, a crash redid 16 short loops, and a run with 4 s of work before its loop spent its time limit on that.

## One figure

| Option | Verdict |
| --- | --- |
| Sample the loops' counts from heartbeats | Only reasoned about. They are 0.5 s stale, and name no instance. |
| Add up, over attempts, the seconds that each checkpoint saves | Only reasoned about. Nested and concurrent loops count twice. |
| Each checkpoint covers a span of its own attempt; the rest is at risk | Chosen. Earlier attempts' checkpoints cover nothing, as their work took no time in this one. |

Workers give the spans by their own clocks, so a new scheduler needs only the detail and one heartbeat. A span starts when the last
participant entered: a leader that holds only a counter enters long before the data comes. Two loops that run side by side hide each other
in the figure, so a stop also asks that every outermost loop under way has a new checkpoint.

## Stopping

A stop used to hold every checkpoint unsettled. Now it is a standing wish: checkpoints go on as usual, and the attempt ends at the first that a
restart reaches without repeating an outer iteration. So calling it off costs nothing, and a run that is slow to stop needn't block others.
Work outside loops can't be saved, so it is a cost: a run stays four times as long as that took. Saving the root frame's live values would remove that, and wasn't built.

## Loops in a row

One loop's checkpoint skips no earlier loop, so each saves its own exit if another follows and it has earned one. Marking only once an interval's
work was at risk would leave the first 2 s unsaved for ever.

An exit can't be marked while its loop's last checkpoint is on its way. The simulator showed that adding up: 4.9 s after 42 loops of 1 s, with
saves of 120 ms and a leader whose early entry made it mark too often. The exit now waits for that checkpoint, for 1 s at most, so that a lost scheduler stalls
nothing for long. A second open checkpoint would need no wait, but a second copy in every plan. The simulator holds a row to one interval again.

Loops that are each too short to earn an exit are saved in [groups](groups.md).

## Runs that can't move

A run without checkpoints could have borrowed room, and lost its work when the lender came back. It evicts nobody instead, unless its time limit is short.

## Measured

Once each, with one worker, on a loaded machine.

| Case | Before | After |
| --- | --- | --- |
| 16 loops of 0.7 s; a crash in the 13th | All done again | 0.5 s done again |
| The same, set aside | All done again | None |
| Inner loops of 5 s and 96 MiB, set aside after 3 outer iterations | From the start | From the 4th |
| 1.5 GiB of state, set aside after 57 iterations | From the start | From the 58th |
| 1.5 GiB of state, in stints of 10 s | Each from iteration 0 | From 0, 64 and 91 |
| 4 s before a loop of 5 s, among others' short runs | Failed at 3 times its own time | Its own time; the other run waited |
