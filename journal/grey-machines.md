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

## What remains

- A cut of 2 s can cost an attempt, if TCP's pause on the channel to the scheduler then outlasts 3 s.
- A move takes a checkpoint through the bad link. At 0.5 Mbit/s the machine was found, but the run left only by losing that attempt.
- A machine whose processes keep being restarted isn't grey, since one that returns from preemption must be usable at once.
- Noise in the processors also delays a verdict on lost packets, since both count in one finding. Each kind should have its own.
- Waiting for a core is tested only with scripted workers. The real run with iterations of 0.1 ms still stayed, at 35%. It may have been on one machine, which has none to be compared with.
