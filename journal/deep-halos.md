# Deep halos

## The problem

A sweep of a stencil is a few microseconds of work and one hop. So `nested` on 64 machines made 1.1 times MPI's rate,
and conjugate gradient with three smoothing sweeps waited for three exchanges besides its sums. Hand-written codes send a
halo of depth *k* once, and repeat the neighbour's arithmetic. Here that must keep the bits, the trip counts, the windows
and the checkpoints, and must serve divided arrays and pinned fragments alike.

## The options

Only the chosen ones were built. The others were reasoned about.

| Question | Option | Verdict |
| --- | --- | --- |
| Where | In `expand`, by widening each piece | One loop for a piece and its halo, but nothing for pinned graphs. |
| | **After placement, by following reads backwards** | It sees only boxes and homes, so it serves both. It shares the rules for boxes with `expand` (`common/recipe`), and replaces `mirror_halos`. |
| Across iterations | Unroll the loop *k* times | Changes trip counts, paths and checkpoints. |
| | An arm for each phase, each with a thinner halo | Half the repeated work, but *k* copies of the body. |
| | **Step all mirrors in every iteration, and refresh them in a branch** | The outer rim holds filler, which nothing reads. A restart needs no phase. |
| The branch's predicate | The user's counter modulo *k* | It lives on the leader, so it is a broadcast in every iteration. |
| | A counter on each worker | State that no checkpoint holds. |
| | **The iteration's number, from the tag** | One line of the executor. |
| When to refresh | At the start of an iteration | The first exchange must wait for `go`. |
| | **At its end** | The first exchange is that of the initial values, which travels beside an outer loop's sum. |

One policy says which values are repeated: a depth, a sum to hide the exchange behind, or a period. For each loop the pass
tries about ten, and prices them by hops, messages, bytes, repeated work and the time to compile the copies.

## What each part gains

Iterations a second, every run given, with the variants taken in turns. A temporary switch forced the policy. The machines
are virtual, with tunnelled links and a round trip of 2 ms or more; they were about three times slower than on the day of
the figures above, and drifted by half within minutes. These runs precede the one-exchange sums and rotated loops.

| 8 machines of 8 workers | Without | With |
| --- | --- | --- |
| `smoothed-cg`: the mirror of p alone, as before | 49, 74, 72 | 78, 85, 85 |
| The same: sweeps joined too | 78, 85, 85 | **122, 122, 126** |
| The same, with the sweeps as an inner loop | Not measured | 107, 107, 114 |
| `nested`: refreshed mirrors | 598, 636, 553 | **1,747, 2,126, 2,096** |
| Heat on 512², a whole array in a counted loop | 443, 607, 618 | **2,507, 3,066, 4,020** |
| Heat on 64³ | 344, 381, 416 | 501, 546, 658 |

| 64 machines | MPI | Without | With |
| --- | --- | --- | --- |
| `nested` | 348, 249 | 291, 300, 338 | 1,508, 742, 1,107 |
| The same, two minutes later | 475, 451, 332 | 460 to 488, five runs | **1,464, 1,624, 1,607, 1,675, 1,603** |
| `refine`, with a period of 2 | 260 | 374, 256, 335 | 409, 458, 363 |
| Heat on 512² | | 249, 386, 355 | 716, 1,616, 2,075 |

So `nested` makes 3.6 times MPI's rate, by the medians of the second turn. `refine` gains a fifth, and takes 1.9 s to compile
in place of 0.13 s: its plan grows fivefold, and it sends more messages, 12 in two iterations in place of 8.

| Period, for `nested` on 64 machines | 1 | 3 | 6 | 16 (chosen) | 25, with a window of 64 |
| --- | --- | --- | --- | --- | --- |
| Median | 300 | 687 | 875 | 1,107 | 1,526 |

On one busy machine, with 4 workers and tiny arrays, the pass also chooses deep halos, and they gain: `nested` went from
13k-70k to 129k-234k, heat on 128² from 29k-46k to 50k-73k, and `smoothed-cg` on 128² from 3.5k-3.9k to 4.2k-5.5k. The
load was 50 on 32 cores, which favours fewer waits. A quiet machine was not measured.

## Wrong guesses

- I expected the window to limit `nested`. One long loop made 1,479 with a window of 32, and 1,619 with 512. The limit
  is messages: each part is one row, so a halo of depth 16 comes from 32 machines, as many messages as 16 sweeps had.
  Mirrors twice as deep would let two far neighbours supply the whole halo. That is the next step, and isn't built.
- Values with many readers went down a tree, which added a hop and saved nobody a message. They now go straight where
  the readers are as busy as the sender. This was seen in `explain`, and not timed alone.
- Pricing bytes only as a worker's load dropped the old mirror for long rows. A hidden halo hides its bytes' time too.
- A sum's home counted as the busiest worker, which hid every saved message. So in the runs above `smoothed-cg` sent two
  halos, of depths 3 and 1, each beside a sum. It now sends one of depth 4, with the same hops; that was not timed.
- Three workers passing arrays of many MiB round a ring each got a mirror of everything, since arithmetic seemed cheaper than
  sending. Large mirrors are now at most half a worker's own state.
- The first search doubled the main job's compile time on several machines, with walks over all its nodes for each
  policy. The survey now keeps compact lists, and policies that can't gain are skipped.

## What is left

- Sparse products aren't repeated, since a piece's pattern is fixed in `expand`, and the kernel can fail.
- Sweeps in an inner loop send no data, but the loop's `go` still takes a hop.
- `lay_out` prices a halo as a hop in every iteration, so it may leave whole an array that deep halos would repay dividing.
- A whole V-cycle of `multigrid` gets joined on 8 machines. That is predicted to be three times quicker, with a plan seven
  times the size, and was not timed.
