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
  Mirrors twice as deep would let two far neighbours supply the whole halo. That is the [margin](#fewer-packets).
- Values with many readers went down a tree, which added a hop and saved nobody a message. They now go straight where
  the readers are as busy as the sender. This was seen in `explain`, and not timed alone.
- Pricing bytes only as a worker's load dropped the old mirror for long rows. A hidden halo hides its bytes' time too.
- A sum's home counted as the busiest worker, which hid every saved message. So in the runs above `smoothed-cg` sent two
  halos, of depths 3 and 1, each beside a sum. It now sends one of depth 4, with the same hops; that was not timed.
- Three workers passing arrays of many MiB round a ring each got a mirror of everything, since arithmetic seemed cheaper than
  sending. Large mirrors are now at most half a worker's own state.
- The first search doubled the main job's compile time on several machines, with walks over all its nodes for each
  policy. The survey now keeps compact lists, and policies that can't gain are skipped.

## Fewer packets

With parts of one row, a period saved hops and no packets. On 64 workers of one machine over TCP it was a loss: `nested` sent 139 data
and 6.3 control packets an iteration, against 73 and 1.4 without. Control had no data left to ride on, and a worker could no longer
put two iterations' values in a packet.

| Change | Why |
| --- | --- |
| The price counts shared cores, ports, an instance's first exchange and lone control | A worker that shares a core fills its waits, so there a saved hop is worth nothing. The ring now gets no period on one machine. |
| A **margin**: mirrors are deeper by half a period | Their inner part is still right at a refresh, so one worker on each side supplies the whole halo. Suppliers are chosen greedily. It is tried only between machines, since control would still travel alone. |
| **Chains**: a long elementwise update counts as one copy, and a worker runs its alike copies end to end | `refine` could afford a period of 2 at most, since each mirror copied 620 operations. |

| Iterations a second, three runs each | `266ea1f` | Now | MPI, once |
| --- | --- | --- | --- |
| `nested limit=30`, 64 machines | 273, 291, 305; 166 data packets | 349, 498, 512; 72 | 202 |
| `refine limit=500`, 64 machines | 110, 116, 116; 257 | 475, 644, 826; none | 138 |
| `refine limit=500`, 8 machines of 8 | Not measured | 449, 550, 615; 192 | 125 |

The three took turns once, within three minutes, on virtual machines. `nested` owes its gain to the margin, and `refine` needs both.
On 64 machines `refine`'s mirrors reach right round its 8 x 8 torus, so **every worker computes the whole problem**, and only control
travels. That is the quickest way to obey `workers=64` there. A larger torus would keep a period.

On one quiet machine of 32 cores, three turns each, `nested limit=400` on 64 workers over TCP made 19,400 to 20,600 a second,
and `a8f4a36` 18,800 to 21,000; both sent 73 data packets. Over shared memory they made 84,000 to 91,000, and 80,000 to 99,000.

Two other ways were only reasoned about. Forwarding a halo along one axis and then the other saves nothing when a part is one cell.
Sharing copies among a machine's workers would not help machines of one worker.

## What is left

- Between refreshes control travels alone. [timed-routes.md](timed-routes.md#fewer-packets) has the count, and the relays for a loop's first exchange.
- Sparse products aren't repeated, since a piece's pattern is fixed in `expand`, and the kernel can fail.
- Sweeps in an inner loop send no data, but the loop's `go` still takes a hop.
- `lay_out` prices a halo as a hop in every iteration, so it may leave whole an array that deep halos would repay dividing.
- A whole V-cycle of `multigrid` gets joined on 8 machines. That is predicted to be three times quicker, with a plan seven
  times the size, and was not timed.
