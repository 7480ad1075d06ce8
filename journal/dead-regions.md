# An untaken region is dead as a whole

## The problem

When a branch or a loop's body doesn't run, workers that hold part of it must not wait for its values, and its inner loops
must not count an instance.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Dead tokens (TensorFlow) | Dead operations skip their kernels, but every edge between devices still carries a message. Inner loops are entered on the outer exit pass and ended by a dead predicate. Its partitioner's own comments admit repeated mistakes and no proof. | Lost. |
| Progress counts (Naiad, timely) | No dead values, but every worker broadcasts what it may still send, and there is no bound on iterations in flight. | Lost: outside the users' design family. |
| Broadcast the sequence of executed blocks (Mitos) | Every decision goes to every machine. | Lost: 63 messages a decision even for a loop on two workers. |
| **Send the predicate to the region's participants** | One message a participant. | Chosen. |

These were compared by reading; only the last was built. Graphs here are structured, so "everything in this arm" is known
when partitioning, which is what TensorFlow's flat Switch and Merge nodes can't rely on.

## What it needs

Without tokens, nothing tells a worker that an inner loop has no instance in some parent iteration, except the predicate.
In the protocol model, numbering an instance while an earlier parent iteration's predicate was unknown failed 15 of 200
seeds, one with a wrong output and no other symptom. Sending `go` as a bare count, with exits apart, failed 13 of 200.
So instances are entered in order, and decisions name their instance.

A value that only the dead arm reads is still sent, since its producer can't know. The step must wait for it, or a slow link
piles up without bound (see [window.md](window.md)).

## Loops are entered with all their captures

The model lets each operation in a loop wait for outer values by itself. The runtime instead enters an instance once all the
outer values that this worker reads in it are there. A task then only ever waits for slots of its own step, which is a
counter decrement. The price is that a late capture holds up a worker's whole part of the loop. It can't deadlock, since
captures precede the loop in program order, and relays don't wait to enter.
