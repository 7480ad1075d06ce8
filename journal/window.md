# The window counts across all workers and all instances

*Its bound on memory is superseded by [memory.md](memory.md).*

## The problem

The users promise themselves 32 iterations in flight, and bounded memory behind a straggler. TensorFlow's
`parallel_iterations` looks like that bound and isn't: each device counts its own iterations, and a send never blocks.
With one fast device feeding a slow one 1 MiB an iteration at `parallel_iterations=32`, the producer peaked at 414, 891,
1,393, 2,272 and 3,508 MiB for 1, 500, 1,000, 2,000 and 4,000 iterations. Each inner instance also gets a fresh
allowance, so three levels of 32 permit 32,768 innermost iterations.

## Options

A small Python model of the protocol (random programs on workers that see only their own messages) judged the rules
before any C++ existed. With all rules, 0 of 1,000 seeds failed.

| Option | Result in the model |
| --- | --- |
| A window for each worker (TensorFlow) | Not modelled; measured above. Unbounded. |
| A window for each instance, across workers | 17 of 200 seeds exceed the window or the memory bound. |
| Finish an iteration without waiting for values that it didn't use | 931 tags held behind a slow link at K = 4, against 5. |
| Leave the condition's operations out of progress | 1,001 tags held, against 5. |
| Report progress at multiples of K + 1 | 111 of 200 seeds hang. |
| End an instance only when progress covers its last `go` | 128 of 200 seeds hang. |
| **Across workers and instances; instances end on local knowledge** | No failure. At most K + L sets of buffers. |

The first guess at the memory bound was K + 1. It is wrong: a zero-trip inner loop with K = 1 inside an outer loop with
K = 32 holds 30 inner tags, since each live instance has one round without a `go`. Hence K + L.

## Asking for progress instead of reporting at fixed multiples

The starting design has workers report whenever their progress crosses a multiple of ⌈K/2⌉, and every iteration in a
loop that contains a loop. The implementation does something else: the `go` that fills the window carries `wanted`, the
progress at which the leader will go on, and a worker reports alone only on reaching that. Three reasons, all from
working cases through on paper:

- With progress riding on data, the window opens one iteration at a time, and the leader would send a decision an
  iteration down every edge that has no data. Waiting for `wanted` keeps decisions in batches of half a window.
- A loop whose condition needs a global sum never fills its window, so it never needs a report of its own.
- Checkpoints need the leader to release less than an interval of work ahead. The starting design ties that to loops that
  contain loops, but a flat loop of one-second kernels has the same problem: 32 s released, nothing left to mark. With `wanted`, the
  leader can shrink its window at any time and nobody else needs to know why.

## Windows shrink to fit memory

K + L sets of every slot is a true bound and a loose one: conjugate gradient touches two sets. Refusing a run for memory that
it would never use seemed worse than running it with a smaller window, which the promise allows. So the partitioner halves
windows until the plan fits, and `report` shows the window that was used.
