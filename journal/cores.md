# 64 workers on 32 cores

## The problem

With fused tapes, `tidewell` over shared memory still ran at a quarter to a third of MPI's rate. In a profile, 61% of the samples
were in the kernel, nearly all under `sched_yield`. [transport.md](transport.md) had rejected binding to cores, by a factor of 15
or more, but had only a busy machine to measure on.

Figures are thousands of iterations a second on an otherwise idle virtual machine of 32 AMD EPYC cores, each the median of three
runs. Its host has other tenants: the same setting varies by 20% and sometimes more, so only columns of one pass compare. The
switches are in `alternatives/speed_knobs.patch`; binding at all times is in `alternatives/transport_waiting.patch`.

## Binding

| | Unbound | Round robin | Neighbours together | MPI |
| --- | --- | --- | --- | --- |
| `tidewell`, TCP | 1.5 | 1.8 | **2.4** | 1.5 |
| `barrier`, TCP | 4.4 | 4.6 | **6.7** | 3.4 |
| `refine`, TCP | 4.6 | 7.1 | **7.7** | 6.1 |
| `tidewell`, shared memory | 5.9 | 7.8 | **8.8** | 9.8 |
| `pipeline`, shared memory | 23.9 | **51.9** | 38.8 | |

Both earlier and later measurements were right: binding wins on a quiet machine and is ruinous on a busy one. So a worker is bound
only while its attempt fills the machine, and it leaves a core that it has lost for 10 ms. With four busy loops beside it,
`tidewell` fell from 8.0 to 6.0. Binding by the worker's own index would have put an 8-worker run on 4 cores, so the seat comes
from the attempt.

The bound `pipeline` figures above also flush every 16 tasks, and the unbound one doesn't. Polling for 10 ms in place of 1 took
`pipeline` from about 6–12 to 24: a batch takes longer than 1 ms to come round, so every hop was a wake-up.

## The board

Two pollers on one core yield to each other all the time, so a packet usually finds the core in mid-switch. With the board, a
worker keeps the core until its mate has work.

| Two passes | Always yield | Board |
| --- | --- | --- |
| `barrier` | 28.8, 33.5 | **41.2, 43.6** |
| `tidewell` | 6.7, 8.2 | 7.0, 8.3 |

It was expected to take 20 µs off an iteration of `tidewell`, and took next to none: there, both workers have work most of the
time. It stays for loops with little arithmetic.

## The radix

| Two passes | 4 | 8 | 16 | 64 |
| --- | --- | --- | --- | --- |
| `barrier` | **47.5, 49.2** | 41.2, 43.6 | 36.9, 37.8 | 16.6, 21.2 |
| `tidewell` | 6.2, 10.0 | 7.0, 8.3 | 8.1, 9.0 | 5.2, 7.1 |

Only `barrier` is clear of the noise, so the link costs now give 4. Over TCP, 4 also beat 2 and 8 (`tidewell`: 2.4, 2.2, 2.0).

## What is left

A timeline of `tidewell` shows iterations of 95–100 µs, which is level with MPI. A run's rate is lower, since its 0.6 s include
loading, first touches of memory and storing the result, which MPI's figure leaves out. Each worker computes for 17 µs an iteration
in four passes over its rows, where the same tapes take 5 µs alone in a hot cache.

With one worker a core the gap is wider: 14.5 against MPI's 31, and 0.45 against 0.71 with 2,048 columns, where memory is the limit.

| Tried | Result |
| --- | --- |
| Counting readiness for a block's outputs together | The runtime's share of one worker's profile fell from 27% to 18%. Kept. |
| Buffers end to end in one slab | 0.41 against 0.45. Dropped. |
| The same on huge pages | 0.51 against 0.45, but `cg` 7.0 against 7.6. Dropped. |

The likely cause, not confirmed: the MPI code makes two passes, the second backwards, so that it starts on rows that are still in
cache. Ours makes four, all forwards, which is the worst order for a cache that drops the least recently used. Reversing the order
of independent rows in every other block, and moving the update of x into the pass that updates p, were tried later, and
gained nothing clear: see [stalls.md](stalls.md).
