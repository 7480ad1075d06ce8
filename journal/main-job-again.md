# The main job, a second time

## The problem

The aims were half of release 0.3.0's time from submit to result, and 1.15 times MPI's rate. [Resident loops](resident-loops.md) had reached 0.60 for a new graph, 0.77 for a seen one, and 0.79 of MPI.
**All three are still missed.** Figures are from 32 virtual EPYC cores, which are 16 real ones, unless they say otherwise.

## The roofline

The [loop by hand](alternatives/resident_designs.cpp) had been timed in bursts of 500 iterations, at 22 µs each, or 0.11 s. Here it made all 5,132 from a standing start, by turns with the others.
These are milliseconds of executing, as the median of nine in each of three turns, and of three for MPI. The host was overloaded in the first.

| | | | |
| --- | --- | --- | --- |
| The inner loop by hand, without the bits | 144 | 162 | 147 |
| MPI | 183 | 184 | 194 |
| A real cluster, in two series | 208, 218 | 200, 227 | 181, 177 |
| With etcd paused meanwhile | 192 | 202 | 165 |
| With every other process of the cluster paused | 183 | 197 | 161 |

Half of a seen graph's time is 0.14 to 0.17 s, which the loop by hand takes by itself. It makes 1.14 to 1.32 times MPI's rate, and storing the result would take 7% off that.
So both aims lie at the limit, which is the second cache: two threads share 512 KiB, and have 640 KiB of rows. Of the rest, half is the cluster's own chores. A team waits whenever any of its cores is taken.

## What was tried on the loop

The same turns ran these, by [switches](alternatives/team-knobs.patch). None is better than the two equal series above, so none was kept, but for the last.

| | | | |
| --- | --- | --- | --- |
| Offering the core every 1 ms, not 0.2; hardly ever | 206; 198 | 208; 204 | 187; 196 |
| Stays of 3 ms, not 0.8 | 212 | 198 | 194 |
| Waiting 0.4 ms for an absent thread, not 0.05 | 212 | 203 | 182 |
| Four pauses between looks | 222 | 231 | 196 |
| Huge pages; with staggered buffers | 213; 229 | 208; 204 | 184; 197 |
| Turns of 32 KiB, not 16; of 8 | 224; 209 | 210; 211 | 183; 186 |
| Without keeping pointers in registers from row to row | 211 | 203 | 184 |

A first try gave each variant a cluster of its own, in turn. Several then seemed to gain a tenth, which was the host's drift. Prefetching 512 bytes ahead gained nothing there.

Two changes make the chores rarer. Neither was shown to shorten a run by itself.

- **Workers do theirs at the same moments** (`base/ticks.h`). 64 idle ones woke 1,400 times a second. Runs took 213, 194 and 207 ms without that, and 205, 203 and 193 with it.
- **A lone etcd ticks every 50 ms,** not 10. It then wakes 224 times a second in place of 659, for 7 ms in place of 18, and starts 0.11 s later. With 100 ms it started 0.35 s later.

## Set-up

A new graph had only a new name for an output, so its plan was already linked. `bench.submit` now changes a constant, which adds linking to both builds' figures. In milliseconds:

| Saving | Hashing, uploading | Reading back | Decoding, validating | Pruning, surveying | Passes before `reroll` | `reroll` | Lowering, encoding | Recording the attempt | Linking |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 16 | 6 | 14 | 9 | 15 | 20 | 9 | 11 | 10 |

| Change | Its own gain, in ms |
| --- | --- |
| The compiler prunes while the run is recorded | The wait in the queue, from 8-13 to 3-8 |
| A graph without indices skips their five walks | 2.8 to 0.5 |
| A receipt is synced beside its chunk | Not timed alone |
| A team sleeps once its run ends, and a local store uses the page cache | Storing, from 14.5 to 11 together |
| One lookup for each touched stretch of bytes | Linking, from 13 to 10, on different days |
| Reserving tables, prefetching in more walks, and copying a download in one call | Within the noise |
| [Linking on four threads](alternatives/link-side-by-side.patch) | **Lost:** 12 against 9 on a Xeon, probably since a worker's heap has one arena |

No step has a fifth of the time. Halving it still needs a graph that is [rolled up](set-up.md) before it is saved.

## Against release 0.3.0

`b14b6c8b`, by turns. Each figure is a turn's median, in seconds. The host was busy in the second.

| | 0.3.0 | Now | Ratio of medians |
| --- | --- | --- | --- |
| A new graph, from Python | 0.603, 0.628, 0.531 | 0.324, 0.332, 0.295 | 0.54 |
| By HTTP | 0.500, 0.607, 0.502 | 0.319, 0.609, 0.303 | 0.64 |
| By the command line | 0.562, 0.666, 0.569 | 0.363, 0.422, 0.368 | 0.65 |
| A seen graph, from Python | 0.321, 0.348, 0.279 | 0.221, 0.217, 0.198 | 0.68 |
| By HTTP | 0.286, 0.341, 0.274 | 0.226, 0.251, 0.205 | 0.79 |
| By the command line | 0.374, 0.377, 0.341 | 0.254, 0.325, 0.264 | 0.71 |
| Beside 24 busy programs | 2.6, 6.6, 2.6 | 0.40, 0.40, 0.39 | 0.15 |
| Rate over MPI's | 0.62, 0.63, 0.52 | 0.84, 0.77, 0.84 | |

The ratios are better than before mostly because 0.3.0 was slower that day. On a quiet machine the seconds have hardly moved.
The command line adds 60 ms, which go on starting the program, reading and validating the graph, and syncing the result's file.
