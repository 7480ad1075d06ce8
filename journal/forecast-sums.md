# Forecasts of sums

## The problem

Classic CG has two sums in a row, and nothing after a sum can start before it ends. So a large iteration makes three passes over memory, at 88 bytes a point
([far-arrays.md](far-arrays.md)), and waits twice for all machines, 15 ms each time on 64 ([where-the-time-goes.md](where-the-time-goes.md)). The variants with one sum round otherwise, so a compiler may not choose them.

**The limit** with the user's state at every gate is 56 bytes: read `x`, `r`, `p` and the diagonal, and write the first three. It needs one sum.

The second sum's term is `(r - alpha*q)²`, a polynomial in a scalar that the first sum gives. So `r·r`, `r·q` and `q·q` give its total but for rounding. Accumulators keep 90 bits,
and the errors of many leaves mostly cancel, so that guess is mostly right to the last bit. A hand-written prototype showed that. The pass knows only sums and polynomials. It also takes preconditioned CG, MINRES and sparse products.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is carried | The user's state, and the next head's sums beside it | The old direction and `beta`, as in the prototype, for 48 bytes. No gate then has the user's state, so checkpoints would need a pass of their own. [A lag](#arrays-that-lag) saves more. |
| Where the pass runs | After sums are routed and rows stacked | Before: the main job's 2,048 rows would go through three branches, and `reroll` and `deepen_halos` stop at a branch. The price is `equals`, which must tell that the hubs' copies of a scalar are one value. |
| A miss | The tail and the next head in one pass | The tail alone, with the head left to the next iteration: one copy of the head less, but 48 bytes. |
| Giving up | An arm with only the middle. Guesses are still compared, so they resume by themselves. | The old body as the arm. It has 88 bytes, where the rotated one has 80. |
| Evaluating a polynomial | Pairs of `float64`, with existing operations | A new operation. The only new kernel gives what rounding leaves of an accumulator. |
| What is compared | The scalars that the tail reads, such as `beta` | The sums. One that only the condition reads needs no forecast, and may be a maximum. |
| Whether to keep it | A quick price, and then both plans' predicted times | The price alone. It can't see whether the pass fuses: a stencil on a reshaped vector was predicted at 78 ms against 52, and 16 pinned strips at 67 against 43. |

## How often a guess is wrong

In 60 iterations on 4,096 x 32 points:

| Data | Wrong |
| --- | --- |
| Random | 2 |
| Constant, or equal rows | 21, 25 |
| Falling as 1/n, so that a few leaves hold the sum | 34 |
| A diagonal of 100, so that the residual falls at once and the terms cancel | Over 45 |

The price expects 3%, or 20% where rounded sums are added up in a tree, and 2 over the root of the number of leaves on top. The first two are the prototype's figures.
A tree hardly damps errors: a sum that is one unit off makes the next one unit off half the time. A run stops guessing while more than 0.6 of its recent guesses miss.

## What it gains

Hops an iteration in `rehearse`, over 100 iterations with their misses:

| | Before | With forecasts |
| --- | --- | --- |
| `large_job` at 1,024², 64 machines, four hubs | 6.1 | 4.5 |
| The same on 16, through a star | 4.2 | 2.5 |
| The same, all to all | 2.2 | 2.4, so it isn't chosen |
| The same through hubs, with links so slow that halos take longer than the sums | 9.6 | 10.0, not chosen |
| 3D CG with coefficients at 96³, on 4, through a star | 6.0 | 4.1 |
| Sparse CG with Jacobi, 490,000 rows: on 8 through a star; on 16 through hubs | 4.4; 6.4 | 2.6; 4.7 |

So it is not quite half. The leader's `go` used to travel during the tail. Now all wait for it, and for the predicate beside it, which costs a hop wherever the leader isn't the only hub.

On 32 idle virtual EPYC cores, the one pass written by hand as a loop's body took 17.5 to 18 ms for the heavy main job's 33 million points, and the three passes 25.7. Both are the bus's limit.
Four busy cores aren't bound by the bus, and gained nothing on `large_job`: 37 to 40 ms against 37 to 38. Four network namespaces of one core took 30 to 38 against 37 to 39.

## Arrays that lag

On one worker an even iteration stores neither `x` nor `p`, and the next catches up as it reads them. That is 32 and 56 bytes, or 44 on average. The leader marks only even iterations, and the body catches up before an exit.
On four busy cores the heavy main job took 59 ms with it and 75 without, and `large_job` 52 and 70, in one run each. It hasn't been timed on 32.

## When it pays

Only where the bus is the limit. In the one pass a core computes and waits for memory by turns, so on those four cores the plain plans took 47 and 57 ms, and 3D CG 38 to 62 against 94 to 100. The price's figures for a core come from those runs.

On 32 idle cores the first price and prediction chose no forecast at all: 25.6 to 26.3 ms for the main job, as without the pass. A machine's bandwidth is measured in bursts of 2 MiB a thread, and with 500 GB/s or more the compiler does just that, though the bus has 110.
That is the likely cause, but the measured figure wasn't recorded. The pass now believes at most 8 GB/s a core. With 6 million points a forced forecast lost there, 3.8 to 4.7 ms against 2.9 to 3.3, so the state must be five times the caches.
[weaves.md](weaves.md) has the gains with those two rules, and today's price.

One build had [switches](alternatives/forecast-switches.patch) for these timings.

## What went wrong

- **By itself it loses.** Before tapes could run a chain of stencils as one pass, the heavy main job took 65 to 91 ms on four busy cores, against 42. Both products went through scratch memory.
- **Halos.** A halo that leaves beside the second sum arrives in the midst of the pass. So `deepen_halos` is told what a forecast would gain, and may pay half of that to send only products.
- **Blocks.** The rules that hurry what others wait for cut the pass into three. And on the leader they hurried the first device's term of a sum, which cut its 31 rows off from the stack of 479.
- **Pricing was quadratic** in the rows of the main job, and took seconds for a plan with separate workers.
- The prediction gives each predicate a packet, though they share one. It put the gain with hubs at 1.02, where `rehearse` counts 1.36. So a forecast is also kept if it would gain a tenth with free links.
- The simulator held two attempts' checkpoints to the same bits, even in a NaN's sign. No program had put NaNs in a large state before.

## Next

- Measure the bus with long reads, for all the passes. Let arrays lag on several workers.
- The hop of `go`. Each hub could tell the predicates by itself, but only the leader may decide.
- Loops with three sums, as BiCGStab has, and polynomials in two scalars or in one for each column.
- A preconditioner that is a stencil or a product, and a renumbered matrix, whose terms are put back in order before each sum.
- A periodic axis in two parts. A mirror is one box, so it would span the whole neighbour, and the halo stays in the midst of the pass.
