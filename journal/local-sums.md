# Sums within a machine

## The problem

On 32 cores the main job's iteration takes 55 µs, and hand-written MPI's 28. An empty loop with one sum takes 11 µs, so the two
sums are 22 of the 55. The plan was to give a sum one cache line for each worker, which all the others read.

All figures are from otherwise idle virtual machines of 32 AMD EPYC cores. Their hosts have other tenants: the hand-written loop with
Loomsplit's bits took 44 µs on one and 17 to 21 on another. Only figures in one table compare.

## What the hardware allows

`alternatives/local_sums.cpp` passes nothing but cache lines between 32 threads. The median of 100 batches, in µs:

| Route | Alone | With a fence after each store |
| --- | --- | --- |
| There and back between two cores | 0.40 | 0.39 |
| Each writes one line, and all read all | 1.39 | 1.49 |
| One gathers, and writes one line that all read | 1.27 | 1.25 |
| Butterfly of radix 4, a line for each pair | 1.27 | 1.33 |
| **Tree of radix 8, a line for each pair: the plan's route** | 1.38 | 1.57 |
| Star | 3.85 | 3.45 |

So the first guess was wrong: a line that all read is no quicker than the tree that we have. The same tree takes 6.5 µs through the
transport alone (`transport_bench shm 32 tree8 104`), and 11 through the executor. Its longest path has 34 sends and receives, so each
costs 0.15 µs in the transport and about as much again above it. The route isn't what costs; handling each message is.

## What was tried

The transport alone, 32 workers, a tree of radix 8, in µs. Each row has ten runs, by turns, from five passes; in a sixth, on a busy host, all took 8 to 16.
The switches are in `alternatives/local-sum-knobs.patch`.

| Sending a turn's packets | Median | Range |
| --- | --- | --- |
| One fence for all; take back the next packet's lines afterwards | 6.1 | 5.4–9.1 |
| The same, with no prefetch | 6.7 | 5.1–9.1 |
| Write all bodies, then publish all first lines in a tight loop | 9.1 | 6.6–9.8 |
| **Ask for every ring's lines, then write** | 5.7 | 4.9–6.5 |

- **One fence for a turn's packets, and no flag on the board for a worker that has its core to itself.** Among 8 cores the tree fell
  from 4.8 µs (2.7–5.7) to 3.5 (3.0–4.1), on three machines. On 32 cores the main job didn't move: 15,300–19,600 iterations a second against
  16,600–19,600, over three alternating passes. The probe above had already said that fences are cheap.
- **A ring whose reader watches one counter** (`alternatives/ring-with-a-head.patch`) needs no zeroing, but adds a dependent miss. Among 8
  cores it took 2.6–4.6 µs, against 2.7–4.7. Dropped.
- **Spinning without yielding where a worker isn't bound** gained nothing on a quiet machine. On a busy one, two workers that landed on one
  core waited 80 µs for each other at every hop. It was taken out again.
- **A butterfly within the machine,** in thousands of iterations a second, over three passes, without each graph's first run:

| | Tree | Radix 4 | Radix 8 | All to all |
| --- | --- | --- | --- | --- |
| `tidewell`, 32 workers | 15.3–19.6 | 17.6–22.5 | 16.1–21.5 | 11.3–14.8 |
| `tidewell`, 16 | 15.9–21.4 | 14.6–19.5 | 14.1–16.6 | 14.0–16.3 |
| `cg`, 32 | 5.7–7.4 | 5.3–6.5 | 5.4–6.6 | 5.4–6.0 |
| `barrier`, 32 | 65–90 | 83–108 | 81–98 | 39–45 |

Radix 4 gains a tenth on one program at one width, with 2.6 times the messages. Where the loop isn't rotated, every `go` travels
alone: 15 and 31 control messages an iteration, against a bound of 2. The tree stays.

## What is left

A packet that all read would still cost each reader 31 passes through `receive`, which is about 5 µs a sum by the costs above. To come
near 2.5 µs, the terms must not be messages at all: one task waits on a table in shared memory, with a row for each step of the window, and
adds it up in place. That needs decisions and progress to travel in the table too, a way to wake a sleeper that has no link to the last
writer, and a new case in the proof. It would take about 17 µs off the 55. It isn't built.

Of the rest, a timeline with a butterfly showed 21 µs of arithmetic in four passes, and a run's fixed cost is 17 ms, with 0.3 ms for each Newton step: 9% of
the main job.
