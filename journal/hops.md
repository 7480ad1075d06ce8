# Fewer hops an iteration

*Its mirrors are superseded by [deep-halos.md](deep-halos.md), and its exchange by [exchanges.md](exchanges.md). Loops that log now have lanes too.*

## The problem

Between machines, an iteration of conjugate gradient is its hops. As traced, `tidewell` has five in a row: the halo of p, the
gather of p·q, the broadcast of alpha, the gather of r·r, and the broadcast of beta with the `go`. Hand-written MPI has two
allreduces, and hides the halo beside the second by updating its ghost rows itself. The goal was twice MPI's rate.

Figures between machines are iterations a second of `tidewell steps=1` with 46 devices, on 2-core virtual machines with a
round trip of 2.3 ms. They drift: the same route gave 168–194 and, eight minutes later, 148–157.

## Mirrors: the halo beside the sum

`mirror_halos` does what the MPI code does by hand. The reader of a halo carries its own copy, and repeats the last
elementwise step on it, so that r's boundary crosses while beta is being worked out. It needs a new kind of carried value, one
that no checkpoint saves and that a restart cuts from its original.

| Where | Without | With |
| --- | --- | --- |
| 23 machines, consecutive runs | 149, 156, 146 (commit 9e79682) | 168, 168, 194 |
| 64 workers on 32 cores, TCP, unbound, unfused | 1,226, 1,381, 1,257 | 1,385, 1,529, 1,337 |
| The same, shared memory, as it is now | 5,360, 7,730 | 7,030, 8,270 |

Kept. A test of it found that the mirror's initial value made each worker load its neighbour's whole strip of the input.
It is now the simplest case of [deep halos](deep-halos.md).

## The exchange: alpha in one hop

Every machine gets all partial sums, and works out alpha itself (`exchange_among_machines`). That can't be done for beta: the
condition has one owner, so the `go` needs its second hop anyway.

| Machines | Through the leader | Exchange | MPI |
| --- | --- | --- | --- |
| 8 | 245, 280 | **341, 368** | 178 |
| 16 | | 170, 175 | 139 |
| 23 | **168, 168, 194** | 141, 168, 156 | 103–113 |

[exchanges.md](exchanges.md) has since replaced this pass. The cost model said that the exchange would win up to about 50 machines. It was wrong. It charges a worker 10 µs a message,
but these links are tunnels whose cost the worker never sees, and every machine waits for the slowest of 500 messages instead
of one waiting for the slowest of 22. The exchange now stops at 12 machines, a guess between the measured 8 and 16. The route
through the leader is what larger runs use, so both options are live code.

So 2x MPI holds at 8 machines and not at 23, where it is 1.5x. MPI's allreduce took 4.2 ms there against our round's 2.9 ms.
It grows with the logarithm of the machines and ours hardly does, so the ratio should rise again on more machines; 23 were all
that could be had. A cheaper third hop would need the users' algorithm changed, which would change the bits.

## Lanes: independent solves side by side

Instances of a loop started one after another, so 32 independent solves under a counted loop each paid every hop alone.

| Option | Verdict |
| --- | --- |
| Unroll the outer loop, with a copy of the inner loop for each | Changes loop numbers, and so paths, digests and checkpoint names. Not built. |
| Let any instances overlap under one count of progress | Progress stops being a prefix, which the window's proof needs. Not built. |
| **Deal instances to lanes, each with a fixed share of the window** | Each lane is the old protocol, unchanged. |

`solves` on 23 machines: 173–195 iterations a second with one lane, and 1,296–1,339 with eight. The packets of the lanes merge:
72 messages an iteration in place of 130. The cluster simulator then found that lanes broke the order of logged values, so a
loop that logs keeps one lane.

## Runs that share machines

Eight runs at once on the 23 machines made only 3.0 times the runs an hour of one. All eight had their leader on the same
machine, which handles 88 messages an iteration for each. Starting each run's ranks at the machine that leads the fewest gave
5.0 times. The plan is the same, since only machines of equal size change places.

## Pacing and pipelines

To leave something to mark, a leader releases only half a checkpoint interval of work ahead. A pipeline whose latency exceeds
that would get one iteration in flight, measure itself as slow, and stay there. Probing for a larger window, as TCP does, would
take many slow rounds. Instead the partitioner estimates a loop's depth (`overlap.cpp`), and the leader never goes below it.
This was found by reading, and isn't measured.
