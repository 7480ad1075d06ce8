# Leaving a stalled connection

## The problem

While packets were being lost, a cut of one connection between two workers took up to 30 s to notice, where 5 s are promised. [From either end it looks like a full queue](cuts-and-crowds.md#what-remains), which must cost no attempt.
An auditor (a model) found that the promise had gained an exception in place of a fix.

## Options

| Option | Verdict |
| --- | --- |
| Call it dead if fresh probes with long packets pass | Only calculated. With three good probes of six, a way that loses half gives a false verdict in about one stall of 6,000, and 64 machines have 4,032 connections. Demanding all six misses a cut on a way that is lossy itself. |
| Replace the connection, and tell each other how much has come | Only reasoned about. One end closes the old connection before the other has the new one, so a handshake that times out in a crowd would break a sound link. |
| **Add a connection, number the bytes, and read all connections** | Chosen (`transport/movable_stream.h`). It needs no verdict, so a needless move is harmless. |

Keeping sent bytes had seemed too costly. But the kernel tells how many are unacknowledged, so no acknowledgements of our own are needed, and a link keeps only what its socket holds too.
A link moves after 2 s of silence, and only where a crowd has put its verdict off. The verdicts are unchanged.

## Measured

Network namespaces on four cores.

| Case | Result |
| --- | --- |
| `test_lossy_links.py`: one connection is cut, with 25% lost towards a third machine, or 10% each way on its own path | Without moves, both still stood after 5.5 s. With them, 20 of 20 iterated again by then, in the same attempt and with the right values. |
| All talk to all, on 6 machines of 2 workers, behind `tbf` at 2 MB/s: 30 ms of queue and 5% lost, or 200 ms and 20% | One run each: no attempt lost, and the right bits |

My first test took the stalled iteration 1.7 s after the cut. The status was sometimes further behind than that, so it could have passed with no move.

## Cost

One more copy of each byte that leaves a machine, and a system call for each 64 KiB. Neither was timed.

## What remains

If neither worker can call the other, no move helps, and others' packets between their machines still put the verdict off. With a fifth or a third lost, twelve such cuts were noticed after 3.1 to 6.8 s.
`test_lossy_links_hide_a_cut_of_two_workers_ports` shows that at times. A proxy that has acknowledged bytes and then lost them leaves a gap, so that link ends by the old verdict.
