# Blocks by hop count, over pooled buffers

## The problem

`tidewell` gives each worker about 610 operations an iteration, of some 15 ns each. Counting readiness, allocating or
hashing for each operation would cost more than the arithmetic.

## Cutting blocks

| Option | Verdict |
| --- | --- |
| One block for each distinct set of awaited messages | Exact, but sets need interning, which is quadratic on irregular graphs, and a worker with many peers gets many tiny blocks. Not built. |
| **One block for each count of message hops** | Linear, and acyclic by construction. A block may wait for a message that only part of it needs. |

Within a hop count, what another worker waits for is cut from what it doesn't, and a loop's counter from both, so that a
counted loop's leader can run ahead of its own data.

## Buffers

| Option | Verdict |
| --- | --- |
| One arena for each step, every slot at a fixed offset | No bookkeeping, but a carried array must be copied into the next step, or written there, so nothing can be updated in place. Not built. |
| **A counted buffer for each slot, from a last-freed-first pool** | A few nanoseconds a slot. Carrying is passing a pointer. |

A block overwrites an input only if the counts say that nothing else can read it. That is decided when it runs, so captures,
swapped state and two params that share one initial value need no analysis: they just don't get overwritten.
