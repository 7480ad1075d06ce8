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
alone: 15 and 31 control messages an iteration, against a bound of 2. So the tree stayed, until the bulletin.

## The bulletin

If messages are what costs, there must be fewer on the longest path. Three designs were weighed:

| Design | Outcome |
| --- | --- |
| A table with a row for each step, which one task waits on and adds up in place | Not built. Decisions and progress would need a second way to travel, and the proof a new case. |
| One ring for each worker, kept between runs, which all the others read | Not built. A worker that sleeps, or serves another run, holds up the writer, and reusing it while a paused worker still writes needs a tag in each cell. |
| **Memory of the attempt's own, in which a packet is written once for all** | Taken. To the executor and the proof it is still a packet. The last process to let go frees it. |

Thousands of iterations a second, by turns, three passes of three runs each. The hand-written loop with the same bits made 23 to 26 on this machine.

| | Tree, `5e8b4db` | Bulletin |
| --- | --- | --- |
| `tidewell`, 32 workers | 16.8–20.1 | 18.8–22.2 |
| `tidewell`, 16 | 15.1–18.7 | 15.9–18.0 |
| `cg`, 32 | 5.5–6.3 | 5.9–6.9 |
| `barrier`, 32 | 55–86 | 45–67 |
| `barrier`, 8 | 103–141 | 129–147 |
| `nested`, 32, and its control messages an iteration | 174–236; 2.8 | 193–235; 1.1 |

So the main job gained a sixth, where the count of messages had promised a third. `barrier` on 32 gained nothing: its leader gets fewer devices, so the
others' terms aren't whole subtrees of `add_n`, and each posts up to three.

Fewer posts, with the terms first gathered in groups (`alternatives/bulletin-groups.patch`), on another machine:

| Workers for each post | `tidewell` | Its control messages an iteration | `barrier` |
| --- | --- | --- | --- |
| **1** | 20.2–22.3 | 0 | 76–80 |
| 4 | 21.3–23.6 | 1.6 | 74–80 |
| 8 | 18.3–21.5 | 1.0 | 75–81 |
| 32 | 19.0–20.7 | 0 | 80–93 |

The ranges overlap, so the simplest stays. A loop with many sums keeps the tree on the way up, and posts the total. Twelve `pause`s between looks in place of
one, to leave more of a core to its other hardware thread, changed nothing.

A worker that adds up a total itself had its update of *x* held back in a block of its own, which cost a fourth pass over memory. That had been so for the leader
and for every hub of a butterfly, unnoticed until all workers were hubs.

## What is left

The 32 cores of these machines are 16 with two threads each: there and back between cores 0 and 31 takes 0.10 µs. With all busy, the four passes take 17 to
25 µs, differing from worker to worker, and one worker alone needs 8. Time stamps along the path show the slowest worker reading a post in 0.13 to 0.25 µs, spread
over six layers with no hot spot. So of the 46 µs, about 22 are arithmetic, 8 reading, 5 halos and tasks, and 11 waiting for whichever worker is slowest or was interrupted.
The table would take about 6 off that. MPI's whole iteration takes about as long as our arithmetic, so 1.15 times its rate needs two passes in place of four as well.
