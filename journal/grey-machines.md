# Leaving grey machines

## The problem

On four machines, one that lost 5% of its packets kept its run for good. One at a third of its speed was left, but the run came back after 30 s. One that was cut off for 5 s in every 10 got the run back each time.
That left 34 to 73% of the rate. Yet machines that differ by up to twice, or are all noisy, must move nothing.

## The evidence

| Kind | What shows it | What didn't |
| --- | --- | --- |
| Lost packets | TCP's repeats on each link, if a few machines explain all such links and the run loses time | The least of four probes, which hides losses |
| Slow processors | Its share of computing, against the others' and against its own best lap | |
| Taken cores, with iterations of 0.1 ms | The kernel's count of the time that the compute thread waits for a core | Its share of computing: the run stayed, at 32% |
| Flapping | Spells in which the scheduler or two peers miss it, and after which the same processes return | Failed attempts, since a lost worker's findings were forgotten |

An attempt that began on a grey machine has no good lap. It is judged against its computing plus its predicted waits, and a machine must then stand out by 2.4 times, or by 1.8 if it was slow before.

## The rule

A machine is grey once it has stood out for three laps, or lapsed twice, and three times as often as any other lately has (`Evidence::weigh_grey`). Up to a quarter may be grey together, on more evidence.

My first version compared a spell with the others' longest. With busy loops coming and going on all four machines, that benched one within a minute. Now the others' laps add up and fade, milder ones count too, and all need more if most have stood out.
One run of a minute then benched nobody. The first long spell in a noisy cluster still can't be told from a fault.

| Coming back | Verdict |
| --- | --- |
| After 30 s, as for a cut | By count, each vain return costs 4 s, so the first minute misses 90%. |
| When an idle machine passes a test | Not built. It needs a test of each kind. |
| **New runs try it after 30 s, and running ones after four times as long** | Chosen, for slow ones. Lapses show on an idle machine too, so a flapping one stays out until 30 s after its last. |

A run also used to wait a further lap for the plan without the machine. It now moves when that is ready.

## Measured

Four machines of one core as network namespaces, whose coordinators shared those cores, with 16 MiB of state and a busy host. Each is one run of 30 s, as a share of the rate before the fault. Three sound machines made 0.75 to 1.0 of that.

| Fault | Over the 30 s |
| --- | --- |
| 5% of packets lost | 0.75 |
| A third of the speed | 0.75 |
| Cut off for 5 s in 10 | 0.69 |
| For 2 s in 10 | 0.88, and 0.55 while a lost machine counted as only twice as slow, so that the run restarted on it |

## Leaving only when it pays

On 64 sound virtual machines, three of five wide runs left one as slow. Their logs weren't kept, so these causes come from reading, and from scripted workers that are as noisy (`Grey.AWideRunOnNoisyHostsLeavesNone`).

| Cause | Remedy |
| --- | --- |
| A lap was compared with the attempt's best ever, and a suspect got the blame for the whole difference. | It gets at most what the run lost against the latest laps in which it didn't stand out. |
| A machine was compared with the median, but without it the run waits for the slowest of the rest. | That bounds the gain. |
| Probes take turns, so among 64 one bad probe stood for several laps. And the worst of 64 always stands out. | A probe counts once, and only if hardly any other is like it. |
| Three laps, or two short lapses, sufficed among any number of machines. | A machine must have cost 0.25 s for each machine of the run, beyond a tenth of its time, or have had up to five lapses. |

The last is the main rule. Chance spells grow with the machines, so the evidence must too. On four machines it asks for 1 s, which three laps mostly give anyway. On 64, a machine that makes a run five times slower now stays for 23 s, and not 6.
The 0.25 s is a judgement. I began with 0.3 and divided the loss among suspects before the tenth was taken off, and two slow machines of eight were then no longer left together. The remedies weren't tried apart.
Lost packets now have their own finding, so noisy processors don't delay that verdict.

The four faults were then run once each for 60 s, on a host with three times as much to do as it had cores. Its pace drifted by up to twice, so the yardstick is the same run's mean from 20 s on, when it was on the three sound machines.

| Fault | First 30 s | All 60 s | Its first four spans of 5 s, over four machines' rate |
| --- | --- | --- | --- |
| 5% of packets lost | 0.86 | 0.94 | 0.28, 0.58, 0.85, 0.94 |
| A third of the speed | 0.74 | 0.87 | 0.59, 1.09, 0.95, 1.25; the host sped up throughout |
| Cut off for 2 s in 10 | 0.67 | 0.86 | 0.43, 0.65, 0.15, 0.90 |
| For 5 s in 10 | 0.88 | 0.94 | 0.14, 0.89, 0.99, 1.03 |

Each cost one move or restart. The aim of 90% allows 3 s in 30, which is less than it takes to notice one cut. Each cut of 2 s stalls the run for over 3, and the second is awaited on purpose.
Ten seconds on three machines after the fault were no yardstick: they gave shares of 0.75 to 1.75.

## What remains

- A move takes a checkpoint through the bad link. At 0.5 Mbit/s the machine was found, but the run left only by losing that attempt.
- A machine whose processes keep being restarted isn't grey, since one that returns from preemption must be usable at once.
