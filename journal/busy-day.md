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
They were refused for stale leases in between, so one user's fresh clients probably kept voiding each other. That isn't mended.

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
whose intervals are minutes, but that gain is reasoned and not measured. Next to try: narrower placements while machines keep failing.

## One user's long runs

In `hogged`, 20 runs of 64 workers held all 16 slots. Other users' runs of one worker waited 0.17 s at most. Those of 64 waited 6.6 s at the median
and 12.3 s at most, where 5 s is the aim, and nothing was set aside before the long runs ended after 22 s. The likely cause is the least stay, of
four times a start that sharing had made slow. It wasn't confirmed.

## A run that crashes its worker

The one extra try failed a bystander that met an unrelated crash, and lasted twice the last attempt, however long. There are now three, and
others wait for 5 minutes at most. The price is that a bystander with no checkpoint can fail beside a run whose crashes take minutes to come.
