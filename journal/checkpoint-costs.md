# What a checkpoint costs, and how the default is spaced

## The problem

On 8 machines, heavy `tidewell` (768 MiB of state) took its first default checkpoint after 43 s, and later ones 23 to 55 s apart.
One cost about 0.8 s, and [earlier tries](checkpoint-levels.md) at other sizes of writes hadn't explained why.

## Where the time went

Runs by turns drift too much, so one run on 8 virtual machines of 8 cores tried ten ways in turn, one checkpoint in each 4 s
of the wall clock, three times round. A worker logged its iterations ten times a second. The edits are in
[alternatives/checkpoint-ways.patch](alternatives/checkpoint-ways.patch).

| Way | Iterations in 4 s | Seconds lost | The transfer took |
| --- | --- | --- | --- |
| No checkpoint | 229, 237, 240 | | |
| Copy into fresh memory, send nothing | 202, 201, 214 | 0.5 | |
| Copy into reused memory, send nothing | 240, 246, 234 | 0 | |
| Fresh memory, writes of 128 KiB, as before | 184, 181, 191 | 0.85 | 1.1 s |
| **Reused memory, the same writes** | 197, 212, 216 | 0.45 | 1.1 s |
| The same, with 20 ms between writes | 205, 204, 204 | 0.5 | 2.6 s |
| Writes of 32 KiB | 189, 207, 191 | 0.7 | 2.1 s |
| Writes of 2 MiB | 155, 183, 182 | 1.05 | 0.8 s |
| To three storage nodes | 193, 201, 197 | 0.65, and 0.15 in the next 4 s | 5.4 s |

The tenth, 512 KiB with long gaps, never got its turn, as the store's transfer was still under way.

- **Half the cost was memory.** Fresh pages made the copy take 43 ms where it takes 5, and the run dipped twice: then, and again
  2 s later, probably as the guest reported the freed pages to its host. That is why a meter around the transfer had read too low.
  `SpareCopies` now hands a dropped copy's memory to the next. A run's first two checkpoints still pay.
- **Pacing gained nothing.** The loss goes with the bytes, and not with their rate: these links are tunnels that use the workers'
  cores. So it isn't built. Writes that are timed to the moment when a worker starts a long block weren't tried.
- **A transfer's time is no measure of its cost.** Partners lose the run 40% of it and the store 15%. `SlowdownMeter` compares
  the attempt's rate during a transfer with that between them. At least 20% counts, since links and disks are shared. The
  store is chosen once it is seen to cost no more than partners do with their promotions. Here it isn't.

## The default

At 0.45 s a checkpoint, 15 s at risk costs 3.5%, and 3% leaves 16 s at risk before any is durable. These links can't give both aims, so the
default keeps the 15 s where that costs at most 5%. Any cost beyond is earned at 1%, so a state twice this large is back at its 2%.
A plain step from 13 s to 32 s would have flapped with each measurement.

`checkpoint_every=2` can't come to 10% here: 0.45 s in 2 is 22%. Only sending less would help.

## Whole runs

The same machines started afresh, by turns, with the status read every 50 ms. With no checkpoints, runs of 10 to 30 s
made 58.6, 61.1, 64.9 and 59.4 iterations a second.

| Setting | Seconds | Checkpoints came at | Most at risk | Iterations a second |
| --- | --- | --- | --- | --- |
| Default, guessing from the slowest probe | 70 | 14, 27, 39, 53, 66 | 14.7 s | 53.0 |
| The same | 45 | 41 | 41.9 s | 58.4 |
| Default, guessing from the median probe | 42 | 14 | 30.0 s | 57.0 |
| The same | 30 | 14, 26 | 14.7 s | 52.9 |
| `checkpoint_every=2` | 15 and 6 | Every 2 s | 3.5 and 4.8 s | 40.8, 45.2 |

So keeping 15 s at risk cost about 11%, where the table above predicts 4 to 6%. The links' drift is about 5%, and the rest isn't
explained. In the third row, the first checkpoint's fresh memory was probably taken for the usual price. The first two now count half,
which has not been timed.

After a machine's programs were killed, the next attempt began within 0.9 s, and was iterating after about 2 s: it loads 768 MiB in other
pieces. It had no checkpoint to read. A loss of power takes the 3 s of silence on top. The aim of 1.5 s is missed.

## Pacing, tried again

One run cycled through these ways, with a checkpoint every 4 or 5 s ([the edits](alternatives/checkpoint-pacing.patch)). "At a block" holds each write until
its worker starts a long block, when the links should be idle. Figures are iterations in 5 s: medians of 5 to 8, or single ones in brackets.

| Way | Iterations |
| --- | --- |
| Nothing sent | 300 |
| **128 KiB, unpaced** | 267 |
| 56, 128 and 256 KiB, at a block | 262, 261, 240 |
| 512 KiB, spread over 3 s | 262 |
| 8, 16 and 48 KiB, spread over 3.5 s | (212), (224), (254) |

I had expected small, even writes to cost a quarter as much, since a sum would wait behind less. They cost more, so the price is probably in handling
packets and not in queues. Nothing beats the plain way. These links allow 0.5 s a checkpoint: 3% needs 17 s between them, and 10% needs 5 s.

## What nested loops and large states showed

- **The default left 23 s at risk.** A solve's exit and the Newton loop's checkpoint were both sent, at the same moment, and both were then owed at 2%.
  The exit's transfer is now called off, and what is spent beyond 2% to keep 15 s isn't owed. Runs of a minute then cost 4.0 and 4.3%, with 16.2 and 14.4 s at risk.
- **One run had 40 s at risk,** probably as links had been probed during a checkpoint. A guess that is too high is never put right, so it now takes the quickest probe.
- **A run stayed 48 s on a machine that was found slow after 6 s.** Newton's next iteration is decided before the present solve, so its checkpoint comes one late.
  A move may now end at an inner checkpoint if the earlier solves saved their exits.
- **With 16 GiB, a crash lost everything.** The old attempt's memory still counted when the new plan was booked, and the run's own copies made room. It now waits for that memory.
  The leader then iterated after 1.9 s, but the whole run was at speed only after about 18 s, with links of 100 MB/s and fresh memory to fault in.
- **Partners.** Sending each piece to the very worker that would inherit it makes a restart local, but loads the middle machines by 9/7 at every checkpoint. Half to each
  neighbour keeps the links even, and leaves at most half a share to fetch. This was reasoned, and its own gain wasn't timed.
- **A restart searched placements again,** for 1.0 s, often for workers that were about to be found dead. After losing up to a quarter of them it now keeps its forecast.

## 16 GiB

A crash lost all the work twice more, in ways that no small state shows.

| Seen | Cause | Change |
| --- | --- | --- |
| The run began again from the top | It restarted on 32 workers, whose plan left no memory for its copies. | Such a width is the last resort, and other runs' copies go first. |
| The same, after 50 s of reading | 64 reads at once on each machine took over 3 s each, which counted as unreadable. | Only silence ends a read, and a worker has two under way. |
| An attempt waited 12 s for memory | The one before went on reading its checkpoint. | It stops. |
| A move after 9 s cost 45 s | Its first transfer had no price. | It counts the state's time on the links, twice. |

A crash then cost 9.5 s: 0.6 to the next attempt, 2.3 to read, and probably the rest to touch fresh memory. A first checkpoint stalls the run for 7 s, probably for the same reason, and then slows
it by 30% for 22 s. By default a run of a minute takes none, so it pays nothing and risks all.

Not mended: with checkpoints back to back, single workers' heartbeats arrived 1.2 to over 3 s late, and ended five attempts in two runs. They had been sent on time, and several workers of a machine were late together, so
the delay is probably in the tunnels. It didn't happen with 45 s between checkpoints.

For the heavy job, the plan for one machine fewer now takes no time after a crash, and the next attempt begins within 0.2 s. Reading takes 0.3 to 0.8 s.

## The figures and rules of 0.2.0

`python -m bench.load follow` watched `tidewell` with 768 MiB of state, on 8 virtual machines of 8 workers with TLS. Their links are tunnels of
about 100 MB/s that use the workers' cores, and drift by 5%. Each figure is from one run. Progress is seen through heartbeats, so a time can be half a second too high.

| Case | Result |
| --- | --- |
| Default checkpoints | 2.2, 2.7 and 5.5% fewer iterations a second, with up to 14.1 s at risk |
| The same on 64 machines | Lost in their drift of 20%, with 13.9 s at risk |
| `checkpoint_every=2` | 20% fewer. These links make each checkpoint cost 0.4 s. |
| A loop with 16 GiB of state | Each checkpoint costs up to 12 s, so by default they are minutes apart. Back to back, they can delay heartbeats enough to end an attempt. |
| One machine's processors get a third of the time | At full speed on the other seven after 13 s |
| One link gets 6 ms of delay and 300 Mbit/s | The run stays, at 78% of its rate |
| A machine crashes | Iterating after 1.3 and 1.8 s, and with 16 GiB after 9.5 s |
| The scheduler's machine loses power | The attempt goes on at its usual rate |
| Four of seven machines crash | Iterating after 3.1 s, from the durable checkpoint |
| All lose power | Iterating about 10 s after they start again, from the durable checkpoint |

Runs that met these faults had the right bits.

Every checkpoint is durable if that is cheap or is seen to cost no more, if there is no partner, or if a worker hasn't room for three more copies of
its pieces. Quick ones give up their memory to any run that needs it.

Unless `checkpoint_every` is set, intervals follow the time that the run is measured to lose. The budget is 2% for quick checkpoints
and 1% for durable ones, and no interval is under 2 s. A run spends up to 5% on its checkpoints if that keeps the work at risk within 15 s.
While machines keep failing, intervals shrink, even below 2 s, to what makes checkpoints and redone work cost least together. A number fixes the interval, and leaves 3% for making checkpoints
durable. 0 turns them off.

The status gives the `work_at_risk`: the `seconds` that a restart would do again, and the `durable_seconds` if all workers
were lost. A restart runs from the top, so that includes loading, work before and between loops, and any outer iterations
or finished loops that no checkpoint skips. A loop that another follows saves its exit, if it ran for 50 ms and
long enough to earn that. It waits up to 1 s for its previous checkpoint to count first.

- A loop takes its next checkpoint only once the last one counts. If one level fails, the other is tried. If both
  fail, it is skipped and the loop carries on.
- An attempt resumes from the newest checkpoints whose pieces all have a holder, on any number of workers. Survivors read
  their own pieces from memory. If a worker can't read one, the next attempt uses an older one, or does the work again.
  An outage of the whole store doesn't count as that.
- It serves only the build that wrote it.
- It makes the checkpoints nested in its earlier iterations garbage. The previous durable one of its own instance is kept,
  and older ones are removed at once. So the store has at most three of each instance.
- A run that is cancelled gets 0.6 s to reach a new checkpoint, and its latest is then saved. One that is iterating at its
  time limit goes on until a checkpoint leaves no iteration unsaved: for as long as its limit at most, within 10 s to 10 minutes.
  If it finishes first, it succeeds.

`tests/faults/recovery.py --main-job` crashed, paused or cut off the scheduler 21 times, with 16 worker machines and three coordinators as network namespaces of one machine.
The run never restarted, and a new scheduler showed it iterating after 3.5 to 6.1 s.
