# A busy day on separate machines

## The problem

Long runs, short runs and faults had each been tested, but never together on real machines. `python -m bench.load steady` now plays
60 nested loops of 8 to 256 MiB among 6,000 short runs of 300 skewed users. No interpreter has time for the long ones, so they have a closed
form. The machines were 8 virtual ones of 8 cores and three coordinators of 2, with TLS, 2 to 4 ms apart. Each figure is one play.

## What saturation showed

| Seen | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| All 8 healthy machines were found slow, by up to 10.8 times. 90 moves. | Other runs fill the links, and each slowed run had every link probed. | Among others, a run blames only processors. It is hindered by what its neighbours compute, and not by their number. | None found slow; 43 moves, and redone work from 1.8% to 0.2%. |
| 10 submissions were `Unavailable` after 25 s. | One read of etcd for each token. Slow reads were hedged and abandoned, and 4,200 handshakes broke off. | One read at a time for all waiting tokens. | 120 broke off, and 3 submissions still failed. |

Those three came while sweeps' clients opened thousands of connections to the small coordinators, and requests took up to 5 s.
They were refused for stale leases in between. A client that had timed out voided all its user's leases with its repeat, at once, and past the rule
that makes newcomers wait. A repeat now voids only its own request, and an overtaken client is awaited for two of its round trips. The next play
had no failure in 6,060, and a test has 1,200 new clients with delays of up to 5 s get through in four tries.

## With faults

Saturation took 214 s, so the same jobs then arrived over 306 s. Every 30 s a machine was away for 10 s, by turns through a
loss of power and a silent cut. The scheduler's machine lost power once. No run was lost, refused or wrong.

| | No faults | Faults | Faults, with Young's interval |
| --- | --- | --- | --- |
| p99 of all runs, in s | 3.26 | 3.69 | 4.23 |
| Of single short runs | 0.60 | 1.56 | 2.16 |
| Of the 60 long runs, which is nearly their longest | 40 | 67 | 80 |
| The workers' computing that was done again | 0.6% | 7.5% | 7.3% |

The aim of 5% is missed. A long run here mostly spans all machines, so each fault costs nearly all of the cluster's work at risk. 5% of 30 s is
1.5 s, and the shortest interval of 2 s leaves 1 s on average, before the transfer, the repeated start and the moves.

In the last column, intervals shrink to √(2 × cost × time between faults), and the 3 s of waiting for a silent machine no longer count as computing. I expected
both to help, and one play shows no gain. The rate is known only after two faults, and a new scheduler forgets it. The formula stays for large states,
whose intervals are minutes, but that gain is reasoned and not measured. 

Four changes then came together, and weren't timed apart: placements pay 5 s for each fault that their machines should meet; intervals may fall
below 2 s; a new scheduler takes the rate from runs' failures; and a run on all machines has its plan for one fewer. Redone work fell to 3.6%, which is 1.1% of the
workers' time. Half of that was one run with 18 s at risk: the transfer for its move had no attempt beside it, so all its time had been taken for its cost.
Each attempt now prices its checkpoints afresh.

A second play had that change, but my script killed the new scheduler too, so there was no majority for 12 s. It also hit twice as many attempts, on a cluster with no history. It redid 6.5%, or 2.4% of
the workers' time, and its p99 was 17 s. Nearly half of that work came before a rate was known or while no scheduler could settle a checkpoint. So 5% is met in one play of two.

Single short runs' p99 grows by more than 2 s, as a silent machine is noticed after 3 s and over 1% of them meet one. Long runs' p99 is
their slowest run, and says more of placement than of faults: it was 94 s on the calm day, with runs that started narrow behind a sweep, and 46 s with faults.

## One user's long runs

In `hogged`, 20 runs of 64 workers held all 16 slots. Other users' runs of one worker waited 0.17 s at most. Those of 64 waited 6.6 s at the median
and 12.3 s at most, where 5 s is the aim, and nothing was set aside before the long runs ended after 22 s. I had blamed the least stay. With longer runs
the wait was 37 s, and every one of them was free to move. The hog's own next run held the reservation, and could be passed only if older runs were in its way. But the hog's runs had begun
to execute a moment after it began to wait, so they counted as newer. Runs now count from when they got their seats. And a run that makes its own room may pass a user who holds
workers, or one long guest would have shielded the rest. The wait is 4.6 s at most.

## A burst

An acknowledgement takes 65 to 85 ms at the median: 9 ms to store the inputs, and then one and a half commits. A commit takes 11 ms when it is small, and 44 ms
with 25 records, on coordinators of 2 cores that are 55 to 77% busy with etcd, the store and the tunnel. Each client's first submission, 1.6% of them, also has a handshake and the
graph, and took 0.13 s on a warm cluster and 0.6 to 0.9 s on a cold one. So the p99 of 100 ms is missed; one machine makes 35 ms. Reading back only a commit's last write from the second member,
and not all, gained nothing that I could see ([the edit](alternatives/confirm-last-write.patch)).

## Memory

- **Runs that weren't found** with `retention=20` had most likely expired. The clients fetch a sweep of 1,000 more slowly than it runs: 3,951 of 150,000 were missed, the first 28 s after they were due. With 60 and 90 s, none
  of 750,000 was. The error now says how long runs are kept.
- **A worker** rose by 4 MiB a minute, and stopped at 83 MiB, which fits its cache of 64 MiB of inputs.
- **The scheduler's** live heap stayed between 63 and 73 MiB for 5 minutes, once its answers had begun to expire. Its resident memory is higher, and still rose by about 2 MiB a minute in the
  second half of 23 minutes. The allocator's holes, 22 to 31 MiB, are the likely cause. It isn't shown to be level.
  A second play (`mixed --clients 30`, 4 workers, `retention=30`, on a busy machine) sampled `smaps`. At about 170 runs a second, each minute's lowest figure was 79 MiB in the 6th
  minute, and 83 to 86 from the 13th to the 20th. It rose to 105 in the last four, in which the rate doubled. Of 86 MiB, 50 were the heap's, 20 were files, and 16 were the stacks of 300 threads. So it seems to follow
  the load, and holes are already given back every 10 s. I found no simple cure, and changed nothing.

## A run that crashes its worker

The one extra try failed a bystander that met an unrelated crash, and lasted twice the last attempt, however long. There are now three, and
others wait for 5 minutes at most. The price is that a bystander with no checkpoint can fail beside a run whose crashes take minutes to come.

## What levels off

`mixed --workers 8 --runs 420000 --clients 60 --set retention=90` took 23 minutes on one machine of 8 cores. These are the highest figures in each
quarter of that time, in MiB.

| | 1 | 2 | 3 | 4 | It holds |
| --- | --- | --- | --- | --- | --- |
| Scheduler | 137 | 173 | 183 | 195 | The retained runs, here 30,000, and 4 minutes of answers. The rest is the allocator's holes. |
| Largest worker | 32 | 50 | 75 | 83 | 64 MiB of earlier runs' inputs, or more if they are from the last 10 minutes |
| etcd | 284 | 468 | 535 | 479 | The same as the scheduler, and its own latest writes |
| The store's disk | 150 | 375 | 636 | 969 | An hour of inputs and results |

## With teams, on one machine

One play each of `e2ce6366`, with 64 workers on 32 cores, besides those in [capacity.md](../docs/capacity.md). No run was lost or wrong.

- `steady --runs 1500 --long-runs 8 --long-gib 60 --kill-every 6 --clients 150`, on a partly overloaded host: five workers and the scheduler were killed within 30 s, and 4.5% of the computing was done again.
  Short runs' p99 grew from 0.42 s to 3.4, and long runs' from 3.5 to 12.5, so **the aim of 2 s is missed.** In so short a play, a tenth of the runs meet the election's 3 s.
- `sharing`, on `b14b6c8b`: 7,100 runs an hour alone and 9,500 with four at once, against 6,300 and 8,800 in release 0.3.0. One run already fills the cores.
- `burst` meets its aim there. With three coordinators, the workers and the clients on 6 cores, p99 was 0.16 to 0.21 s, as on small separate coordinators. Those cores were nearly full: 27% Python, 16% etcd, and 16% the stores'
  creating and syncing of a file for each small input. Keeping small inputs in the run's record would spare that, and wasn't tried.
