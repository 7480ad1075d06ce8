# One answer to each question that passes ask

**Problem.** Passes had grown their own answers. Trips were guessed in three ways, "can't fail" had three definitions, five pieces of code
priced an iteration, and four copied operations. So equivalent programs got different plans. A counter written `k <= n - 1` changed the width and
the halos, and a set-up nest of 2 x 2 trips outweighed a loop of 20,000. None of the passes counted memory.

## Trips

| Option | Verdict |
| --- | --- |
| Match more spellings | Only reasoned about. Deep halos rely on a short loop's exact count, so each new pattern is a chance of wrong bits, by overflow for one. |
| Always evaluate | Only reasoned about. It is too slow for a million trips, and says nothing if the data has a part in the condition. |
| **Evaluate for exact counts; solve, then evaluate, for estimates** | Built. No result depends on the solver. It handles `and`, `or`, `not`, a flag that the body sets, float counters and an unknown start. |

Placement and layouts now weigh work by those counts, in place of 32 to the power of the depth. A limit that is an input is still a guess.

A carried stack lists its rows' positions, where it had a first one and a step. Its rows follow the order in which their next values are
made, so a stencil whose state is listed backwards has the same 246 operations as one listed forwards.

## Time

`Hardware` gives the cost of a packet and of a byte to layouts, halos, rotation, recomputation and the prediction. Two players remain, since there
is no plan while the passes run. `halos::Clock` follows hops through a graph, for halos and rotation. `Timetable` plays a plan, for the prediction
and for a pipeline's depth. Using the timetable for every policy of halos was not built: sums have no routes by then, so their home would seem the limit.

Sharing the model showed two faults in it:

- A prediction didn't wait for an inner loop's results. Once depths came from it, an outer loop ran 8 iterations ahead and could mark no
  checkpoint. The cluster's simulator found that.
- A worker's working set was the sum of its slots, though buffers are reused. A multigrid cycle was predicted at 8.1 ms on one worker and 10.6 on
  eight, so it got one, and took 3.0 s where eight took 0.8. Counting the slots alive at once predicts 7.5 and 3.5 ms.

### The default width

The search compiles one machine, then whichever looks best, and its narrower neighbour while that could repay the compile. One worker and all
machines are compiled if that takes under 5% of the run, since a plan that gathers says little about them. If nothing fits, every width is tried.

Loading first counted in full. That gave `kmeans` four machines and 0.80 s on its second run, where one machine took 0.29 s, because a second
run loads nothing. It now counts by half; that was not timed again. Knowing which machines hold the inputs would be better.

Before those last two changes, on 8 machines of 8 cores, the second run of five other solvers at `full` took 0.8 to 1.4 times the better of
4 and 8 workers, once each. The main job on a quiet machine of 32 cores gets 32 workers and takes 0.28 to 0.37 s, against 0.30 to 0.35 when
given 32, 0.30 to 0.39 on 16 and 0.38 to 0.48 on 8 (six runs each of a graph seen before).

## Memory

| A program of 100 terms | What kept them all alive | Now |
| --- | --- | --- |
| In a loop, with invariant factors | Hoisting | Only if the plan fits |
| Scaled by a global sum | Working ahead of the wait, or of a send | The same |
| Used twice | Sharing equal operations | The same |
| Each made by a kernel; or an unrolled solver | One fused loop, or one sunk chain, at the end | At most 8 arrays wait, in any plan |
| Each in a loop of its own | Room for every loop's checkpoint | At most 8 are unsettled for each leader, and a restart loads the later ones as it reaches them |

A plan that doesn't fit is compiled again with the first three off. A budget for each pass would keep some of the gain, but no pass knows what the
others will take, and the finished plan does. Only a run that would have been refused pays for the second compile.

Unrolled conjugate gradient on vectors of 8 MiB peaked at 448 MiB with 50 iterations, and was refused with 200; both now take 137 MiB. Two hundred
loops in a row over 8 MiB were refused on a worker of 1 GiB, and now take 48 MiB. A worker still has room for every value that it receives in a step,
so a hundred large values that each cross workers don't fit. The default then falls back to a width that does.

## Compile time

`add_n` of 20,000 inputs took 14 s of processor time, since the list of divided arrays rebuilt the operation's factors for each operand, and now 0.7 s.
Twelve other shapes of large program (many outputs, loops, branches, slices and so on) took 3 to 7 times as long at 4 times the size.

The profile of a large graph is flat, but for the check after each pass, at 16%. Large graphs are now checked once. On a quiet machine of 32 cores,
482,000 operations compile for 256 workers in 1.15 to 1.24 s, against 0.64 to 0.69 at `a8f4a36`. A stencil of that size on many machines takes
longer, as deep halos try their policies: about 4 s of processor time on a busy machine.

## Fewer passes and constants

The compiler had grown to 23 passes and 195 named constants, from 20 and 160 at `266ea1f`. At `00d1e40` it has 19 and 157, counting `constexpr` lines in `src/partition`.
Two of the four merges share one walk or one editor; the other two only put steps of one purpose under one name. The constants that went were one quantity defined
several times, such as what is tiny, and are in `common/scales.h` and `common/cost.h`.

Recomputation and early halos now share one derivation of boxes. Deep halos keep their own, which goes round loops. Loads still take two steps, for the reason in [cliffs.md](cliffs.md#loads).

In processor time on a busy machine, the main job's 410,000 operations compile for 256 workers in 1.1 to 1.3 s, on 1, 32 or 256 machines. `navier_stokes` at `large`
takes 2.0 s on two cores with all its candidates. For 256 workers on 32 machines it becomes 307,000 operations and takes 6.5 s, a third of that in trying policies for deep halos.
