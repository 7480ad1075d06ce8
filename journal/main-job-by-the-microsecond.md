# The main job, by the microsecond

## The problem

The aims were still half of release 0.3.0's time, and 1.15 times MPI's rate. [The last try](main-job-again.md) timed whole runs, which a host's noise moves by a tenth, so it couldn't see small gains.
This one timed each leg of each round, and each step of set-up, by [marks and switches](alternatives/round-knobs.patch) on `d949c002`. **All three aims are still missed.**
Figures are from 32 virtual EPYC cores, which are 16 real ones, on four different hosts. Compare only within a row.

## Where the time goes

A seen graph took 203 ms, as the median of five:

| Hashing the input | Recording the run | Ordering, loading | Executing | Storing the result | Recording the end | Listing the outputs | Fetching them |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2.6 | 3.7 | 1.1 | 171 | 7.7 | 5.7 | 2.9 | 7.4 |

A new graph has these steps too, in milliseconds. No function has a tenth of them.

| Saving | Uploading | Reading back | Decoding, validating | Pruning, surveying | Passes before `reroll` | `reroll` | Lowering, verifying | Handing the plan over | Linking |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 9 | 6 | 10 | 7 | 12 | 21 | 5 | 8.5 | 7 |

Of the executing, 5 ms lie outside stays. The median round takes 26 µs, which would make 133 ms. The other 25 to 30 ms are rounds in which some thread is held up, or that open a stay.
In a round, a member computes for 16 to 22 µs, depending on its sibling. It waits 2 to 6 µs for the first sum, 1 to 3 for the second, and under 1 for its neighbours.

## The roofline

[The loop by hand](alternatives/resident_limits.cpp) has neither the bits nor a cluster around it. These are microseconds a round, as the mean and the median over 5,132 rounds, in two turns.

| | Mean | Median |
| --- | --- | --- |
| 32 threads | 28.3, 26.7 | 21.3, 21.7 |
| Only its meetings | 3.6, 3.1 | 2.5, 2.4 |
| 16 threads | 33.5, 34.2 | 32.6, 32.5 |
| Staggered buffers | 27.9, 28.2 | 20.7, 21.3 |
| Huge pages | 25.4, 24.3 | 21.1, 21.7 |
| Meeting in groups of 8 | 26.6, 28.6 | 21.9, 22.2 |
| Updating `x` while it waits | 27.0, 26.4 | 21.6, 21.5 |

Its mean is as far above its median as ours, so the held-up rounds are mostly the host's. At 27 µs it takes 140 ms, which is half of 0.3.0's time for a seen graph, with nothing recorded, stored or fetched.
Our generated loops have no spills, and move an array between the first two caches eleven times a round, as it does.

## What was kept

- **Halos are fetched ahead** (`tape/team_order.cpp`). A turn that read a neighbour's row, or wrote one that a neighbour had read, took up to 2 µs longer than its like. A loop asks for only a few lines at a time.
  The planner of waits knows who touched those bytes last, and by which wait a member learns that they are free. The member prefetches them all just after that wait, to read or to write.
- **Rows that need the neighbour's last ones go last** (`tape/sweeps.cpp`). They used to be first among the turns that became ready together.
- **A lone team's stays last 2.4 ms,** not 0.8. A run that arrives at its head, or an order to cancel, waits for up to that long.
- **A plan lists its state by part** (`RankPlan::state`). It had a map entry for each of 10,000 rows, which the compiler built, encoded and freed, and the coordinator decoded.

Milliseconds of executing, as the median of 13 runs by turns, three times. The host stalled some runs of the first for seconds.

| | Executing | The median round, µs |
| --- | --- | --- |
| Before | 194, 167, 173 | 27.7, 27.5, 27.4 |
| Fetching ahead, and that order | 182, 159, 170 | 26.5, 26.0, 26.8 |
| Also rarer offers, which weren't kept | 187, 160, 169 | 26.6, 26.2, 27.0 |
| Also longer stays | 178, 156, 163 | 26.7, 26.1, 26.2 |
| Also staggered buffers; huge pages | 173, 156, 163; 192, 159, 167 | 25.9, 26.1, 26.6; 25.8, 26.7, 26.2 |
| Or a second counter for neighbours, with waits a turn earlier | 182, 161, 167 | 26.6, 27.5, 26.7 |

On another host, in two turns of seven runs, the median round was 26.0 and 26.9 µs before, 26.5 and 26.2 with the order alone, 25.8 and 26.4 with fetching alone, and 24.8 and 26.5 with both.
Two more turns there gave 156 and 161 ms before, and 158 and 164 with both, though their median rounds were 0.6 µs shorter. So neither clearly gains without the other, and together they gain about 3%.

Beside 24 busy programs, also with the rarer offers, runs took 333 and 325 ms with short stays, and 332 and 306 with long ones. Beside two they took 209 and 220, and beside eight 246 and 245.

Handing the plan over fell from 8.1-8.5 ms to under 3.6, on different hosts, where the steps around it took the same time.

## What failed

- **I expected fetching ahead to save 4 µs.** The slow turns did shrink, but most of that went into waiting for the sum, or to the sibling thread.
- **Offering the core every 1.6 ms unless it was lately wanted.** Offering it every 2 ms had seemed to gain 7 and 11 ms in turns of seven runs. With 13, the rule gained nothing.
- **Turns of 8 or 32 KiB** made the median round 0.6 to 1.6 µs longer.
- **Fetching a large chunk in a request of its own,** to spare two copies: 7.4 ms to 6.5, and later 7.1 to 7.1.
- **Yielding after the compiler answers.** I took 5 ms for a coordinator that had been woken on the compiler's core. It was the pruning itself.

## Against release 0.3.0

By turns, with `bench.submit --graphs 5` and `bench tidewell --workers 32 --peers mpi`. Each figure is a turn's median. The bits were the same.

| | 0.3.0 | Now | Ratio of medians |
| --- | --- | --- | --- |
| A new graph, seconds | 0.507, 0.610, 0.502 | 0.306, 0.310, 0.291 | 0.60 |
| A seen graph | 0.284, 0.308, 0.271 | 0.201, 0.205, 0.199 | 0.71 |
| Rate over MPI's | 0.60, 0.67, 0.60 | 0.87, 0.91, 0.89 | |

The seconds are 6 to 7% below the last entry's, and the first two ratios are worse, since 0.3.0 took 0.60 and 0.32 s on that day.
