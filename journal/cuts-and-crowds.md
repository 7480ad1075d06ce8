# Telling a cut from a crowded link

## The problem

On 64 machines with full links, a healthy run in which all talk to all lost seven attempts. [The first remedy](handshakes.md#full-queues) let a worker with 32 remote peers wait ten times as long.
That broke the promise that a cut stalls a run for at most 5 s, and did nothing for narrower runs.

A sound connection is silent for 3 s in two ways. In a short queue its segments are dropped, and TCP doubles its pauses. In a long one they wait behind others' data.

## Options

| Option | Verdict |
| --- | --- |
| The existing probe, a whole handshake | Four round trips seldom end within 1.25 s in a crowd, and one that did bought only 1.5 s. |
| Probes by UDP | Only reasoned about. Firewalls would need new rules, and can pass them while they drop the data. |
| Capping TCP's pauses at 1 s | Only reasoned about. 4,032 connections that each repeat 60 KB a second offer five times what such a link carries. |
| Moving a stalled stream to a new connection | Only reasoned about. Every sent byte would have to be kept until it is acknowledged. |
| **Lesser signs of life, which count only while packets are being lost or held up** | Chosen (`transport/silence.h`). |

There are three such signs. A *knock* is a bare connection to the peer's port, which its kernel answers. Any segment on the silent connection is another. The third is anything from the peer's machine,
for any process, which the kernel tells. That one counts only while queues are full, since it would otherwise hide a cut between two single workers.

A silence has two clocks. It is a cut 3 s after the last sign. It is a dead connection 4.5 s after the crowd has gone, plus as long as it was held up, or after 30 s in all.
So a healed cut, which also looks like a crowd, hides no later one. That objection had ruled out patience by evidence before.

## Measured

`hub_ranks` on network namespaces, one run of about 30 s each, on four busy cores. Tunnels are `alternatives/tunnel.cpp`, with packets of up to 60,000 bytes. "Before" has the 3 s of a worker with few peers.
A cut between two machines, in one direction or both, then followed in the same crowd.

| Machines of so many workers, and links | Attempts lost before | After | Next attempt after the cut |
| --- | --- | --- | --- |
| 8 of 4; `tbf` at 2 MB/s with 30 ms of queue, and 5% lost | 1 | 0 | 3.1 s |
| 12 of 1; tunnels of 2 MB/s with 200 ms of queue | 2 | 0 | 3.9 s |
| 6 of 8; 3 MB/s, 200 ms | | 0 | 3.3 s |
| 12 of 1; 4 MB/s, small packets, and 15% lost | 0 | 0 | 3.4 s |
| 8 of 4; 2 MB/s with 4 s of queue | 3, and most machines sat out | 0 | |
| 6 of 8; 3 MB/s with 4 s of queue, going by a worker's own connections | | 1 | 3.5 s, for one port |
| The same, going by all the machine's, twice | | 1, 0 | 3.4 s. For one port 12 s, within an iteration of over 35. |

Roll calls fail in a crowd too, and had put seven of eight machines out. What they find now counts only between machines that lose under a tenth of their packets.
And where links take turns to be asked, some link between each two machines now has its turn twice a second. Among 64 teams, a cut in one direction could otherwise go unasked for 2 s.

## Wrong guesses

Where a queue is 4 s long, I also let a verdict wait while other knocks were taking over a second. Two runs lost three attempts each, so that went. Eight workers fill such a queue at once, and the first late knock comes after the verdict.

My first runs with tunnels lost attempts whatever I did, and I blamed knocks that were dropped together. They are now spread over their tick, but I never saw that gain by itself.
The tunnels had shared one scheduling group with other busy programs, and seem to have stood still for seconds. That is a real cut.

## The channel to the scheduler

Two faults looked like a dead worker there. After a cut of 2 s, TCP's doubled pauses kept the channel silent for 3.3 s, which cost an attempt. And a worker that was cut off while many wrote to the store got 30 s, like one that was only drowned out.

| Option | Verdict |
| --- | --- |
| 4.5 s for every silent worker | Every pause and cut would be noticed late. |
| Capping TCP's pauses | Only reasoned about. It needs Linux 6.15. |
| Watching whether the scheduler's own heartbeats are confirmed again | It passed with scripted workers, and failed on real ones. I took them to be repeated at a steady pace, as thin streams are. Under BBR they double too, presumably since an idle connection never leaves its slow start. |
| **That, and a knock at the worker's machine while the channel is stalled** | Chosen (`scheduler/fleet/silent_channel.h`). An answer gives 4.5 s, and workers wait as long. |

The workers' longer wait had a cost that only seed 4956 showed. A worker that can send but hears nothing used to hang up after 3 s. Now it stayed, looked sound, and got the next attempt too, so recovery took over 5 s.
Its heartbeats now say that it is deaf, and the scheduler then treats it as one that has been quiet: it gets no attempt, and a peer's complaint ends its present one.
Seed 200131, alone among 4,500 new ones, showed a second cost. A coordinator died silently and was elected again, but workers still waited on its dead channel, so it handed over for no reason.
An idle worker now hangs up after 3 s again. One with an attempt could still cause that needless handover, though a real machine that is back would reset the connection.

In a flood, the 30 s now hold only while confirmations or answers keep coming. So a cut is noticed in 3 s there too. That was tried only with scripted workers.

Roll calls dial all pairs again, up to 256 machines. A first silence is forgiven only if a worker on either machine has just seen packets lost or held up.

## What remains

A way that passes nothing at all between two machines for 3 s is a cut, even if the reason is a queue. The 64 machines' queues were never measured. And while other traffic keeps a worker's links crowded, a cut of just one port or connection can take 30 s to notice, and mere losses count as a crowd.
From either end, that looks like a queue which drops only long packets, and which `test_crowd.py` must outlast for 6 s. Only [moving the stream](moving-streams.md) to a new connection serves both, which came later.
