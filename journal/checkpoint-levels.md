# Two levels of checkpoints, and a budget

## The problem

Every 2 s the whole state went to three disks. A loop with 4 GiB of state ran 5.6 times slower, and a minute's grace left
some 40 copies in the store, which made other users' writes fail.

## Decisions

Only the chosen option of each row was built. The others were reasoned about.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who picks the level? | The scheduler, after every worker has copied its pieces. A quick checkpoint can then be made durable later, by any holder. That is how a run is saved when it is cancelled in the middle of a long kernel. | The leader, in its mark: one round trip fewer, but no promotion. |
| How much memory? | The old and the new copy, of a worker's own pieces and its partner's. Three of the four lie outside the plan, and go when a run needs the room. | Parity across a group needs less, but a restart would read the whole group. With fewer plain copies, a crash in a transfer loses both checkpoints. |
| Which connection? | Calls on a port of their own, since a restart reads from workers that aren't in the attempt. | The mesh needs no new port, but its compute thread would do the writing, and halos would queue behind it. |
| Who frees copies? | The scheduler alone, from what workers say that they hold. One rule covers ended runs, lost attempts and new schedulers. | Timers on workers. |
| How do old chunks go at once? | Claims. Two runs of one graph write equal chunks, so removing by name would take the other's checkpoint. | A pass of collection after each checkpoint is slow on a large store. Salting each chunk breaks ranges over a blob. |
| How is room kept? | Checkpoints leave as much as they take. | Evicting them for other writes would never refuse a result, but could remove one that was called saved. |

## Measured

Heavy `tidewell` (768 MiB of state) with `checkpoint_every=2`, on 8 virtual machines of 8 cores with TLS, 3 ms apart. Each
figure is one run of 10 to 30 s. With no checkpoints it made 59 to 65 iterations a second.

| Writes to the partner | A write takes | Iterations a second |
| --- | --- | --- |
| 512 KiB, three at a time | 0.3 s | 17, 31 |
| 64 KiB, one at a time | 0.9 s | 34, 37 |
| 512 KiB, three at a time; workers keep their cores | 0.3 to 0.5 s | 31, with stalls of a second |
| 32 or 64 KiB, one at a time; the same | 1.3 and 0.9 s | about 36 and 40 |
| **128 KiB, one at a time; the same** | 0.55 s | about 44 |
| To one storage node instead, by accident | 1.2 s | 50 |

So a quick checkpoint costs this run about 0.8 s, and the aim of 10% at that interval is missed by far. At 2% of the run
its interval would be about 35 s, where 15 s was the aim. The default was not timed there.

After a machine crashed, the run iterated again in 2.3 s, where it had taken 6.3 s. Compiling for 56 workers was part of that.

With 1 GiB of state on one such machine, the default took its first checkpoint after 55 s. The machine's own noise, from 34
to 50 iterations a second with none, hid the cost. A loop of 128 MiB on one worker left two copies on disk after 150 s.

## Wrong guesses

- **That the quick level is the cheap one.** Here the store cost less. A partner's receiving takes the run's own cores, and
  64 workers in step wait for whichever was interrupted. The store had a machine to itself. The scheduler still assumes
  that quick is cheaper; choosing by the measured slowdown is the next thing to try.
- **That a transfer's time overstates its cost.** A meter compared the rate of iterations before and during a transfer. It
  said 0.3 s where the run lost 0.8 s, so it was removed, and the budget counts the pause plus the whole transfer.
- **That only the transfer slows a run.** Workers took the writing threads for another program, left their cores, and ran
  at half speed until the next checkpoint. They now overlook lost time while they write one.
- **That local tests covered TLS.** A channel led only to coordinators and named machines, so on real machines every quick
  checkpoint fell back to the store, with no more than a warning.

## From the simulator

- A new scheduler restarted a narrow run as soon as enough workers had joined, before those that held its quick
  checkpoint. It now waits for them while workers are still joining.
- A worker that was cut off just as it saved made the scheduler give up the checkpoint, and two iterations were done again.
  A failed level now leads to the other. The mutant `give_up_at_the_first_level` brings that failure back. If the worker
  can do neither, the checkpoint stays unfinished, which is the case of a silent worker that the check already allowed.
