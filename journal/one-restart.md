# One loss, one restart

## The problem

One of 64 machines lost power under a 3D CG, with 8 s of work at risk. The run was back at its iteration after 29 s and three restarts. In the second, a sound worker "was cut off from the scheduler". The third was for a better plan.
A SIGTERM gave a run no warning.

## Where the lost ranks go

| Way | Costs | Verdict |
| --- | --- | --- |
| To a spare machine | Loading one machine's share | First choice |
| To survivors whose teams shrink | Pace. But a rank often has a whole machine, which then runs two. | Built |
| To workers that run two ranks, for teams of one | Up to half the pace | Built. An attempt's id has a berth, and mates share their worker's connections. |
| To all, by a narrower plan that is compiled beforehand | All load their inputs again | Kept |
| To stand-in processes, or a second mesh | Memory and connections that nobody has counted | Not built |
| More ranks than machines from the start | Every iteration pays for more halos | Not built |

The first guess was that keeping the plan always wins. It doesn't: ranks go in step, so one doubled machine can halve the pace, and 8 s at risk then take up to 16 s to redo.
So without a spare, a run keeps its plan only if loading would cost more than that, or if no other plan is there within 0.3 s. It leaves a strained lineup once it has lost as much time as the move takes, and only for a fifth more pace.

**A machine that is always kept spare** costs 1.6% of 64. A new cut of 2 s in every 600 costs 0.3%. And it saves only the first one, since the machine that comes back is the next spare. So it is left to `workers`.

**Work before the loop** is still done again. Keeping it needs a new kind of checkpoint and a change to the proof. At a loss in 600 s, each 6 s of such work cost 1%.

## Why there were three restarts

- **The narrower plan never matched** on 8 machines or more, since its target had other routes than a restart's. Tests had fewer machines. So the run took a hasty plan, and moved for the tuned one.
- **A loss weakens the quick checkpoint, so all workers wrote it to the store at once,** and a storage node shares the scheduler's link. In namespaces (64 workers, 100 Mbit/s, packets of 60,000 bytes, a queue of 32), 0.3.0 took over a dozen sound workers for silent, and made six more attempts. That this is what happened on the separate machines is an inference. Now few write at once ([keeping-up.md](keeping-up.md)), and the scheduler is more patient while many do.

## Results

`bench.losses` on 64 machines of 8 cores, with none spare at first. Each loss cost one restart, and the digests were those of a calm run.

| Lost | At risk | Iterating after | Back after |
| --- | --- | --- | --- |
| One machine, 22 s into the run | 8.5 s | 3.2 s | 17.5 s |
| One | 2.3 s | 1.2 s | 4.0 s |
| One | 2.1 s | 2.2 s | 4.0 s |
| A rack of 16, in another run | 14.3 s | 3.0 s | 26.4 s |

The first redid its work 1.7 times slower, probably on a doubled machine for lack of the narrower plan.

**Notice.** Four machines held 2 GiB of state, and one got SIGTERM every 20 s. The useful share rose from 21% to 63%, in one run on a busy host, and no attempt failed. The aim was 80%.
The state is copied twice, to partners and then to the new ranks. And a machine stays 14 s or more until its copies are replaced, so the run had three machines throughout.
Untried: let the last checkpoint skip the partners, with the one before it as the fallback.

## What the checks found

- The simulator: a worker's berths must outlast a rank that has finished, and a dying machine's other workers must not be taken for spares.
- A unit test: long packets for two mates were gathered under one key.
