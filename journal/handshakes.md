# Handshakes and slow puts on a busy machine

Two unit tests failed when `make test` drove 32 cores to a load of 180, and both passed alone. Each showed a fault of the system.

## A crowd got in all at once, or not at all

1,024 TLS channels gave no echo in 30 s. One core shared with ten busy loops did that too.

The first guess was that handshakes timed out and started over. They didn't: the test allows them 300 s. The event loop served sockets as they became
ready, so all handshakes took their first step, and then all their second. None ended much before the last. With the real limit of 10 s, a crowd that needs
longer than that would mostly time out together. Open channels, which carry heartbeats, also waited for a whole round of steps.

| Option | Verdict |
| --- | --- |
| A longer timeout | It only moves the cliff, and open channels still wait. Not built. |
| A cap on handshakes under way | Strangers who say nothing would hold the places. Not built. |
| Threads for handshakes | Open channels would be free, but the crowd still ends together. Not built. |
| **Ready steps queue, oldest handshake first, in turns of 2 ms** | Chosen. Only a step that can run takes a place. Dialed and accepted ones alternate, so callers can't hold up a process's own calls. |

| One run each | Before | After |
| --- | --- | --- |
| Share of the time of 256 handshakes after which a quarter are in | 83% | Under half |
| Longest wait of an open channel meanwhile, in processor time | 598 ms | 23 ms |
| 1,024 channels beside ten busy loops | Failed, after 116 s | Passed, in 99 s |

The work is the same: 1,024 still take 9.7 s alone.

## A put that moved passed for one that stood still

The caller judged progress by its socket's acknowledgements. Those come from the first hop, and a relay's buffer hides what happens behind it. Eighty busy loops on its core didn't
reproduce the failure, though the put took 51 s and not 4. The lowest priority on busy cores did. So did a relay that takes everything at once.

- The server now says four times a second that a request is still arriving. The word has a call number that no call has, which older callers ignore. This mends the relay that takes everything at once.
- The test was at fault too. Its relay moved 1,000 bytes each time it woke, so its rate fell with the load. It now goes by the clock.

A first hop that takes nothing for 4 s still counts as cut, whatever the server says. That limit is what finds real cuts quickly.

## Workers' first links

Workers have a connector of their own. 64 machines on 8 cores, all talking to all, need 2,016 links.
In two runs they opened 40,800 and 43,100 connections, and lost the attempt after about 4 s. The code shows where those can come from: after a quarter of a second the other end dials too, and
after 1.5 s both ends send a probe on every tick. Each is a whole handshake, so being late makes more work.

| Processor time, both ends together | ms |
| --- | --- |
| A channel's handshake, measured | 9.5 |
| The same without TLS | 0.3 |
| Four operations in P-384, which this machine's OpenSSL settings prefer (`openssl speed`) | 5.1 |
| Four in X25519 | 0.19 |
| Two signatures and four checks in P-256 | 0.55 |

So the limit is about 6 ms with P-384, and 1 ms with X25519. At 9.5 ms, the needed links alone take 2.4 s of 8 cores, and a peer may be silent for 2.75 s.

Three things made a healthy cluster look broken, and all grew with the square of the workers.

| Cause | Remedy |
| --- | --- |
| The wait for a link counted as silence, and each end gave up a handshake after 3 s. | While a worker's handshakes advance, its missing links aren't late, for up to 30 s. The keeper alone gives up on a dial. A probe that has reached the peer's machine gets no successor. |
| P-384. And OpenSSL added the authority's certificate to each chain, which the other end then parsed. | Members put the slow curves last among those that the system allows, and send only their own certificate. Together, 1,024 channels take 2.4 s and not 9.7. Most of the rest seems to be OpenSSL 3.0 reading that certificate. |
| Both ends pinged every quiet link in every tick. By count, 512 workers that all know each other would send two million packets a second. | A cut harms only a link with bytes to deliver, and the kernel tells their sender. Such a link is asked in every tick, as before. The others take turns, eight in a tick. |

| All talk to all on 4 cores, one run each | Before | After |
| --- | --- | --- |
| 64 machines as plain namespaces (`tests/faults/test_crowd.py`) | The attempt is lost | It iterates |
| The same behind tunnels of 1 ms and 220 MB/s, on those cores too (`alternatives/tunnel.cpp`) | Even the coordinators stop answering for 25 s | It iterates after 6 s. It opened 1,672 connections, and timing the routes had opened the others. |
| 32 machines of 4 workers behind tunnels | | It iterates after 16 s, and 12,400 connections for about 5,000 links |
| 24 machines of 8 | | The attempt is lost |

So the limit moved from 6 workers a core to over 32. At 48 it seems that a connector's own thread gets no turn for 3 s.

My first version renewed a handshake's 3 s at each step, and failed at 32 a core: one round of the dialler's steps took longer, and the acceptor hung up.

| Not built | Why |
| --- | --- |
| Oldest handshake first, as for channels | The last peer would hear nothing until the end. Here each step is a sign of life. |
| A caller names itself before TLS, which would spare the second dials | Anyone could then keep a dead worker looking alive. |
| One link for each pair of machines carries the heartbeats | A firewall can drop one connection and pass another. |

The cost: behind a proxy that acknowledges bytes and then loses them, a worker with 512 sockets notices up to 16 s later.

## Full queues

*This section's remedy is superseded by [cuts-and-crowds.md](cuts-and-crowds.md).*

That wasn't enough. On 64 real machines, message passing among 512 workers lost eight attempts in 20 s, and 20 machines sat out. The links gave 43 MB/s while all sent.
My tests had sent only small packets. Workers now log why they lost a peer; these didn't, so the cause is inferred from a local run with the same pattern: a first failure after seconds, and then one a second.

Among thousands of links in full queues, some sound one is always silent for 3 s. So a worker with 32 or more peers on other machines counts silence ten times as slowly, until 30 s after that attempt.
The scheduler still notices a worker that crashes, pauses or loses its network in 3 s. Only a cut between such workers, while all reach the scheduler, now takes 30 s.

| A computed gather on 16 machines of 4, with a round trip of 200 ms, one run each | Before | After |
| --- | --- | --- |
| 2 MB/s, 200 ms of queue, and 3% lost besides | Five attempts lost in 28 s | None in 40 s |
| 5 MB/s, and 15% lost | | One link stayed silent for 45 s, which cost an attempt |

A run with fewer peers still loses attempts if every link loses 15%. Patience by evidence, such as repeats on links that still answer, would cover that. I didn't build it: a healed cut gives the same evidence, and would hide the next fault.
