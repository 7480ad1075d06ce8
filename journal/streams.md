# Checkpoints that stream

## The problem

With 384 MiB on each of 64 machines, a checkpoint counted after 25 s, where the slowest link carries those bytes in 8.2. One thread made each write, copied it four times, and waited for its answer.
A second thread encrypted for the whole team, and for its heartbeats too.

## The limit

A checkpoint needs its link for its bytes, and cores for TLS. A bare program took these processor seconds to send and receive 512 MiB: 0.34 by TCP, and 0.99 with TLS. The copy of the state adds 0.06.
Joining TLS records into writes of 256 KiB saved 2%, so that isn't built.

## The design

A call to a shelf has a connection to itself, and a thread at each end that reads or writes the copy directly (`net/bulk.h`). A connection starts as a channel, so members prove themselves as before. A team has a stream for each core, up to 32, and a lone worker has two.
The streams take the next piece as they come free, so a slow one holds nothing up. The receiver counts each range once, when all of it has come.

Each stream waits for the answer to its write, so the size of writes bounds the link's queue. They grow to 4 MiB while TCP's round trip exceeds its best by less than an eighth of an iteration, or 25 ms.
The old rule went by a write's whole time. On busy cores that is mostly waiting for a turn, so it kept writes small though nothing queued.

A restart reads on as many streams, while its inputs load. A restart with the same plan and team also inherits the spare copies, unless the worker has had other work meanwhile, or its neighbours need the memory.

The protocol needed no version. A scheduler admits only workers of its own build, and only it gives passes, so two builds never share a shelf. In an upgrade, runs go on from durable checkpoints, as before.

## What it gave

Unless they say otherwise, figures are single runs in network namespaces on a crowded host, with TLS and BBR.

| Four machines of one core, 512 MiB each | Before | Streams |
| --- | --- | --- |
| Seconds that a checkpoint costs | 1.77 | 1.30 |
| It counts after | 2.8 to 3.0 | 1.6 to 1.8 |

In a profile, sending and receiving take 1.13 s of that, which is 1.14 times the bare program's. 38% of it is the cipher, and 13% copies within OpenSSL.

Two machines of two cores ran CG with 192 MiB each, through [tunnels](alternatives/tunnel.cpp) of 2 ms, and 50 and 150 MB/s. Bare TCP takes 4.0 s. The loop's halos share the slow link, at about 1 MB an iteration.

| | Counts after, s | Costs the run, s |
| --- | --- | --- |
| Before | 10.6, 10.9 | 3.0, 3.1 |
| **Streams, with a queue of an eighth of an iteration** | 5.7 to 6.1 | 2.3 to 2.6 |
| With a queue of 2 ms | 7.5 to 7.7 | 1.3 to 1.4 |

Both settings keep the link about full, and differ in who gets it. With a loss in ten minutes, the shorter queue would lose about 2% less of a run's time, by Young's formula. But a cancel, a drain and the first checkpoint after a loss all wait for the transfer, and noisy links would keep it at its smallest writes.

On an idle host, a loop with 2 GiB ran on four machines of four cores, with a spare, and lost one every 20 s for 80 s. The old version ran once, and the new one three times after it.

| | Before | Streams |
| --- | --- | --- |
| Useful work | 14.4% | 74.7, 58.6, 65.6% |
| From the second loss on | 8.1% | 87.0, 67.3, 73.8% |
| Iterating after a loss, from a checkpoint | 2.7 to 3.5 s | 1.0 to 1.1 s |

The pace without checkpoints, which these are shares of, varied from 10.3 to 12.2 iterations a second. The first loss comes after 10 s, before any checkpoint, and costs 12 s.

**On 64 machines the aim is missed.** [There](where-the-time-goes.md) the first checkpoint counted after 34 s, where bare TCP took 12.4 s on the slowest link. The aim was 1.3 times that.

The spare copies and the reads beside inputs weren't timed by themselves.

## Wrong guesses

- **That BBR's pacing was half the cost.** With large writes, Reno on the route gave 1.19 s against 1.30.
- **That a stream could choose Reno once it was open.** On loopback a GiB then took 2.8 to 3.0 processor seconds, against 2.3 to 2.4 with BBR and 2.2 to 2.3 with Reno from the start. The socket probably stays paced. Streams kept the system's choice, [until a profile of teams](cheap-losses.md) showed otherwise.

## Next

- [useful-time.md](useful-time.md) has where the 34 s went, and a rate of faults before the first.
- **Slow links can't give 95%.** That needs a checkpoint under 0.35 s, and on a link that the run also uses, it costs over a second with any queue. Only sending less helps, as by replaying just the lost share.
- A restart's bytes still pass through a window of 4 MiB. Reading a whole run into its place needs `BoxRuns` to tell where that is.
- Spare copies serve only their own size, so a restart on fewer machines still touches fresh pages.
