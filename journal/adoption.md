# Attempts that outlive their scheduler

The scheduler takes no part in an iteration, yet its loss restarted every run: 3.4 to 6.0 s without iterating, and up to
2.2 s of work done twice. With large state, a restart costs far more.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
| --- | --- |
| Store each attempt's plan and workers before it starts | One more durable write in every run's start, for a rare event. |
| Keep a standby scheduler in step | A second protocol among coordinators, and workers must still repeat what was on its way. |
| Workers claim their parts when they join, and the scheduler compiles the plan again | Chosen. No stored format changes. Slow plans were [stored later](written-once.md). |

An attempt's number is durable and used once, and each rank goes to one process. So a claim for every rank proves that the
attempt is whole. Rank 0 keeps the compile's target, so that no other worker's traffic grows with the width. Each worker's
plan must have the digest that the new compile gives, or the run restarts.

## What a worker repeats

`protocol::Recap` keeps it, in the real worker and in the simulator alike.

- **Logged values**, until a receipt says that they are durable. A worker doesn't know a value's place in program order,
  so the receipt gives the last saved path of each `emit`. I first meant to stop a worker whose values pile up. That can
  deadlock, since the log may be waiting for an earlier loop of the same worker. So it stops only while it has no
  scheduler, and otherwise drops old values and can't be adopted until those are saved.
- **Its latest part of each loop's checkpoint.** Only the leader hears that one is settled, so it names that one. Otherwise
  the others' stale parts would wait for ever, or a second settling would put two checkpoints under way.
- **Its fault, frontier and result.** A finished part stays until the result is durable.

## What I nearly missed

- An attempt may resume from a checkpoint that its scheduler never saved, and with it the values that it skips. Adopting
  that would leave a gap in the log. A unit test covers this; 3,000 seeds didn't catch the mutant.
- A scheduler that is paused or cut off used to blame its workers, and put the attempt's end on record before any
  successor came. It now drops all workers, and adopts within its own term like a new one.
- A new scheduler doesn't know the chunks of results that wait on workers, so nothing is collected while it adopts.
  That too is left to a unit test.
- A deposed scheduler that woke while it stored a result welcomed the workers back, and had them drop it (seed 2173).
- Heartbeats were timed by the clock that stands still in a pause, and only one long pause counted as oversleeping. So pauses
  of 0.8 and 2.3 s, 70 ms apart, let no heartbeat out, and the scheduler blamed the workers that hung up (seed 3325).
- A worker that could hear but not be heard was only hung up on, so it computed on for an attempt that had ended (seed 15268).
  It is now told first.
- Other coordinators list a worker as calling for a second after it has joined. A crash in that second made a new scheduler
  think itself cut off and drop all workers, whose further calls then caused a handover (seed 21067).

## With real processes

In one campaign of the seven faults of the scheduler, at a load of about 80, 19 of the 20 runs that clients saw iterating
just before a fault kept their attempt. The other was probably one that reached its time limit and was resumed. Ten more
attempts were given up, all by the successors of stranded schedulers, which go on starting attempts for 2 s that no worker
hears of.

## What still restarts

A cut that blocks only the way from some workers to the scheduler looks like their death, if they still hear it and so
call no other coordinator. So does any cut of a minority. A stop for a last checkpoint isn't carried over.

When the workers have really gone too, the restart now waits 0.5 s for claims, or 2 s if the cluster's size isn't known.

## The limits of 0.2.0

Workers go on computing, and keep the logged values, checkpoints and results that aren't saved yet. The next scheduler, or
the same one when it is back, **adopts** each attempt whose workers all join it. The status then shows no failure.

- Meanwhile a loop takes at most one more checkpoint, and a worker waits once an attempt's logged values take 16 MiB,
  or 1/64 of the workers' memory if that is less.
- A worker that has had no scheduler for 30 s drops its attempts.
- A run restarts from its checkpoints if one of its workers failed too, or had over twice that yet to be saved.
