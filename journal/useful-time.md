# When a wide run takes its checkpoints

## The problem

On [64 machines](where-the-time-goes.md) with 384 MiB each, a checkpoint counted after 34 s and took 27% of the pace meanwhile, so it cost 9 s. The scheduler had guessed 0.65 s, and spent 5% of that to keep 15 s at risk.
So a job of 25 s lost a quarter of its pace to a checkpoint that it never used. And nothing could say what a run on 8,192 cores would lose.

## The yardstick

`fleet_bench wide` and `fleet_bench uneven` run the real scheduler with scripted workers, in virtual time. A machine loses power in each ten minutes, and the scheduler dies in each thirty. **All useful times on this page are simulated.**

| | `wide` | `uneven` |
| --- | --- | --- |
| The run | 8,192 cores on 128 machines, with 500 GB | 256 cores on 64 machines, with 24 GiB |
| Links | 25 Gbit/s | A share takes 2.5 s on the median one, and 12.4 s on the worst |
| A copy takes, over its bare bytes' time | 1.3, which is the aim | 2.7, as measured |
| The pace lost while copying to partners | 8%, from the [processor time](streams.md) on small machines | 27%, as measured |
| While storing | 4%, by estimate, with 16 storage nodes | 15%, as [measured on 8 machines](checkpoint-costs.md), with 3 nodes |

Both have a spare machine, and a restart takes 2 s beside its reading. Ranks are in step, and nothing is slow but the links. **`wide` assumes that a full link doesn't slow the run,** which no machine here can show.

## The limit

With a checkpoint's cost *C* and *M* between faults, the best interval is √(2*CM*), and loses √(2*C*/*M*). A loss also costs the transfer's time *L*, for which the last checkpoint didn't yet count, and the restart's *R*.
For `wide`, *C* = 0.2 s gives 2.6%, and *L* + *R* = 8 s gives 1.3%. For `uneven`, *C* = 9 s gives 17%, and *L* + *R* another 7%, before any durable checkpoint.

## What changed

| Change | Why |
| --- | --- |
| Until there are faults, a run expects one in 10 hours for each machine, and at most one in 10 minutes. That fades with its own calm time. | By its 2% alone, a checkpoint of 9 s would come every 450 s. The 10 hours are a guess at rented machines. |
| No single loop spends over its 2% unless faults would cost more. | The 5% that kept 15 s at risk bought nothing that faults repay. Cheap checkpoints come as before. |
| The first guess grows with the width, up to four times the quickest link's. | A checkpoint waits for the slowest. |
| The first two are discounted by 2 ns a byte at most, and not by half. | Fresh memory doesn't explain 4.5 s of a slow link's 9. |
| After a loss, the less of the last two prices stays. | Each restart went back to the guess. One measurement may be spoilt by the fault itself. |
| After a loss, only pieces with one holder are copied, once the run iterates. | A fresh checkpoint came after 2 s, saved nothing and waited for the slowest link. If over a third of the ranks would send, it still does. |

## What it gave

| Useful time | Before | After | Quick, durable, stalled and done twice, after |
| --- | --- | --- | --- |
| `uneven`, 25 s with no fault | 88.0% | **100%** | |
| `uneven`, 100 losses and 34 elections | 70.8% | 70.7% | 9.6, 9.5, 1.5 and 8.7% |
| The same, if copies take 1.3 times their bare time | | 76.3% | 6.5, 9.4, 1.5 and 6.3% |
| And if storing cost nothing; 40 losses | | 84.7% | 6.5, 0, 1.5 and 7.3% |
| `wide`, 6 losses and 2 elections | 96.0% | **95.4%** | 1.0, 0.3, 1.0 and 2.3% |
| The same, losing what tunnels did: 40% while copying, and 15% while storing | | 92.0% | 2.3, 1.1, 1.0 and 3.7% |

The scheduler took 0.03 to 0.05 cores in `wide`, with 130 machines, and 0.18 in two minutes with 1,024. No election cost an attempt. Six losses leave about half a point of chance in its figures.

**Under steady faults the new rules gain nothing.** The old ones already went by Young's interval once there had been a fault, and the optimum is flat: a price that is out by two costs 6% more of the loss. They gain in short runs, and in fewer bytes. The changes weren't simulated one by one.

Mending also ran on real processes, in network namespaces: seven machines and a spare, with 128 MiB each. After a loss, two machines sent 128 MiB each, where a fresh checkpoint is 896. The run then survived the loss of a piece's other first holder, and every logged sum was right.

## Why a checkpoint took 2.7 times its link

The guess in [streams.md](streams.md) holds in an imitation. [A bare program](alternatives/robbed-links.patch) sent 128 MiB by the shelf's rule, on four streams, through tunnels that stand still at random for two thirds of the time. Each figure is one run on a busy host.

| Both ends stand still for 20 ms on average | Seconds | The mean write, KiB | A ping beside it, ms |
| --- | --- | --- | --- |
| Nothing sent | | | 37 |
| Bare TCP | 3.3 | | 73 |
| A queue of 4 ms is allowed, about an eighth of the predicted iteration | **10.4** | 128, the least | 53 |
| 25 ms, which the measured iteration allows | 7.7 | 157 | 52 |
| 4 ms, beyond TCP's variation of the round trip | 5.9 | 179 | 40 |
| **25 ms, beyond that** | **4.0** | 528 | 73 |
| 100 ms | 2.3 | 1,057 | 66 |

Late packets looked like a queue, so each stream sent 128 KiB for each late round trip. Both remedies are in. On a steady link of 33 MB/s, every rule took 4.1 to 4.8 s, and 25 ms made the ping 29 ms either way, against 68 ms for a flat 100.
With only one end standing still, the old rule took 1.1 to 1.5 times the bare time, and the new one 0.7 to 1.5, so the noise is large. **The 64 machines have not been tried again.** If the run loses more pace to the larger writes, *C* falls by less than the time does.

## Does 95% on slow links need a replay?

**Yes, and that isn't enough.** With copies at 1.3 times the bare time, *C* is 4.4 s, and quick checkpoints and losses alone take 15%. 95% needs *C* under 0.35 s, or lost work that is cheaper to do again.
And durable checkpoints take 9.5% by themselves, since three storage nodes need about 190 s for each, and `durable_within` is 10 minutes. That needs more nodes, or a limit of an hour or more.

If lost work is redone *s* times as fast, the loss is √(2*C*/(*sM*)) + (*L*/*s* + *R*)/*M*. For 4%, *s* must be about 20. These figures are reckoned.

The smallest design:

1. Each rank keeps the packets that it has sent to other machines since its last checkpoint that counts, and the sums and decisions that it has received. They are by tag, so order is no matter. A full log asks for a checkpoint.
2. On a loss, the survivors keep their state, and stop at one iteration. That is today's pause, but the attempt must survive the loss of a member, which none does today.
3. The spare takes the same rank of the same plan, and reads its checkpoint. Its executor is fed from the logs, and what it sends is dropped until it has caught up. It waits for no sum. The median machine computes for a quarter of an iteration, so *s* is about 4, and the loss 8%.
4. Any other case, such as a second loss, a changed plan or a log that overflowed, restarts as today.

So one spare gives about 92%, before durable checkpoints. For *s* = 20 the share must be replayed by five or more machines, which needs a plan for that share alone. Halos then bound it: at about 3 MB an iteration, a log of 300 s is 3.6 GB a machine, and takes 22 s on one median link.
The proof must show that a replayed rank sends the same bytes, and that logs and saves count once. Leaving out the slowest machines is much less work: without the worst tenth, *C* is 1.7 s.

## Wrong guesses

- **That mending would save a checkpoint for each loss,** or 1.5 points. Quick checkpoints fell by 1.1 points, and work done twice rose by as much.
- **That the interval was the trouble on 64 machines.** It was for the short job. For the long one, no interval gives over about 71%.

## Not adopted

- [Trying a large request to the store again](alternatives/retry-large-store-requests.patch). Its [bug](bugs/starved_connection_fails_a_write.md) didn't show in six more tries without it, so no gain could be seen. Its cost is sure: a cut in a large transfer would take 8 s to fail it, not 4.
- Going by Young's interval alone. A checkpoint of 10 ms on one machine would come every 27 s, and gain half a percent. Crashes, stops and lack of memory aren't in the assumed rate.
- [Saving costly work before the loop](alternatives/saved-set-up.patch), as a [group](groups.md) around operations that take ten minutes of one core by estimate, and 50 ns for each byte that they give. With far lower bounds it kept the bits in 1,800 simulated programs, of which two in seven are grouped eagerly. It has met no real run.
  A new group changes what checkpoints mean, so just the largest runs would lose theirs in an upgrade. It also puts a loop's edge and a copy's room into plans that nobody has timed. So **that work is still done again** after a loss.

## Next

- Run `bench.losses` on 64 machines again, and put the measured stretch and share into `fleet_bench uneven`.
- `SlowdownMeter` never reports under 20% of a transfer's time, which is 2.5 times the true price in `wide`. The first guess also ignores how many cores send.
- Give the group of a set-up a meaning of its own, so that older checkpoints stay. Then time its plans, and adopt it.
- A checkpoint that the store is already taking isn't mended. In one simulated election that fell together with a loss, none was mended either, and the store took it. That wasn't traced.
