# The scheduler of a large cluster

## The problem

The target is 65,536 workers on under one core. Each tick and each pass over the queue walked all workers several times, each worker that joined was compared with all others, and each exchanged four heartbeats a second.

`fleet_bench` plays the real state machine in virtual time, with scripted workers in teams of 32. It counts the coding of messages, but **no socket and no compiling.** Figures are cores, on a busy machine.
Those for 8,192 are three runs by turns. For 65,536, the old code ran once and the new three times.

| | 64 machines of 128, before | Now | 512 of 128, before | Now |
| --- | --- | --- | --- | --- |
| All join, in seconds | 0.83-1.08 | 0.07 | 265 | 0.55-0.57 |
| Idle | 0.05-0.06 | 0.00 | 1.06 | 0.04-0.06 |
| Full of runs of 8,192, with checkpoints every 2 s | 0.09-0.11 | 0.01-0.02 | 1.18 | 0.20-0.26 |
| With 100 small runs a second too | 0.59-0.63 | 0.04 | 10.5 | 0.28-0.35 |
| Messages a second, then | 40,000 | 6,600 | 305,000 | 36,000 |
| Starting a run of 8,192, in ms | 14-27 | 9-17 | 115, 188 | 19-61 |

**Without teams it misses:** 256 runs of 256 separate workers, each with checkpoints every 2 s, take 3.9 cores and 524,000 messages a second. That profile is flat, and half of the messages are about copies.

## What changed

Most of this begins beyond 1,024 workers, so a smaller cluster still sees every change at once. Only the last item was timed alone.

- **A roster of usable workers is kept** until one changes, with what placing derives from it. A pass then looks at the least busy machines, and at all only if those lack room.
- **Workers are listed by machine, and copies' holders by run.** The first ends the quadratic joining.
- **Idle workers and lenders beat by machine,** through its shared memory and its first worker. Each still uses its own channel every 10 s, so one that is cut alone is noticed after about 15 s and not 3.
  One channel for a machine would also save connections and handshakes, and cover busy workers. It wasn't built: all of a machine's heartbeats would queue behind any worker's log or plan.
- **Beyond 256 machines, a roll call dials 32,** and the pairs that are in doubt. A greedy cover of a sample's cuts may take machines of both sides, so those outside the largest connected group are blamed first.
- **A run of over 64 workers takes whole machines.** Among small runs it would get the idle workers of many, and so uneven teams and another compile.
- **Ticks are 200 ms apart, and walk a vector.** I had expected to need an index for each scan. But half of their time was in stepping through a map: with the vector, idling fell from 0.30 cores to 0.06.

## Full links bench no machine

On 64 machines, a program in which all talk to all lost attempts with no fault, and left 20 or more machines sitting out. A roll call that began during the silence failed for the same cause, and was taken as proof.

- Only the call that is latest at the verdict counts. The attempt has stopped by then. If that call links a pair, their silence counts only when it is repeated.
- Deep queues take longer to drain. So if more than two machines sit out, cuts that a call finds healed within 5 s are lifted, once for each pair.

Believing roll calls alone would be simpler, but a link that drops only large packets passes them. These rules were tested with scripted workers only.

## What the scheduler added to the main job

By default on 64 machines it compiles that job for one width alone, so my guess of wasted compiles was wrong. But a trial of routes is 120 sums for each route and each of four widths.
At 4 to 15 ms a sum that is about half a minute, after the start and every ten minutes, on the machines that a small run takes first. Trials now keep to idle machines, and are called off when a run comes.
What that gains wasn't measured. A cluster that is never idle keeps the cost model's route, which [hardly matters](separate-machines.md).
