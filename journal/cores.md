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

## One home, and what still earns its place

Runs now mostly get one worker a core, so each mechanism was switched off in turn before it moved to `src/cores/`. Seconds for the main job,
as ranges over three turns on a quiet machine of 32 cores. The busy loops are other programs on the same machine.

| Switched off | Default | `workers=64` | 4 busy loops | Verdict |
| --- | --- | --- | --- | --- |
| Nothing | 0.26 | 0.47–0.54 | 0.53–0.60 | |
| The scoreboard | 0.26 | 0.55–0.59 | 0.51–0.58 | Kept |
| Leaving lost cores | | | 3.1–3.7 | Kept |
| Binding | 0.26–0.37 | 0.79–0.83 | 0.47–0.51 | Kept |
| Shorter polling where workers outnumber cores | No loss | No loss | No loss | Deleted |
| Turns among runs | 0.23–0.25 | 0.43–0.46 | 0.52–0.68 | Kept for 16 runs a worker, which wasn't timed again: [sharing.md](sharing.md) |

Two backoffs became one. That change showed no difference. Binding lost whenever other programs were busy, and my first guess was that a worker
went on spinning after it had left its core. Stopping that gained nothing clear. The likelier cause is the workers that stay bound, which make way only for their mates.
So now all of a machine's workers unbind when one loses its core. Medians of seen graphs, in three alternating turns of `python -m bench.submit`. The later build
also has other changes, none of them aimed at this.

| Busy loops | Each unbinds alone | All together |
| --- | --- | --- |
| 0 | 0.30, 0.29, 0.27 | 0.29, 0.28, 0.27 |
| 0, with `workers=64` | 0.61, 0.56, 0.53 | 0.56, 0.51, 0.52 |
| 4 | 0.62, 0.60, 0.56 | 0.57, 0.51, 0.48 |
| 12 | 0.98, 0.94, 0.85 | 0.81, 0.69, 0.69 |
| 24 | 6.1, 5.3, 5.2 | 3.8, 2.5, 4.0; one first run took 17.7 |

With 24 the times fall into a quick group near 2 s and a slow one, and I didn't find why. The switches in `alternatives/core-knobs.patch` gave these medians there:
never binding 3.5, 1.7 and 1.7; polling for only 1 ms 8.2, 8.0 and 8.7; always sleeping once most cores are lost 2.8, 4.0 and 3.3; never sleeping 7.1, 3.0 and 2.7.
