# The data path between workers

An iteration of the main job is a few hops of small packets, so the cost of one hop, and of waiting for it, sets the
rate. Figures are from `transport_bench` (`bench/transport/`) on a virtual machine with 32 AMD EPYC cores and Linux 7.3,
in microseconds a round. **The machine was shared throughout**, so each figure comes with the number of other runnable
threads. Only large ratios mean anything here.

| Command | Others | Round |
| --- | --- | --- |
| `shm 2 ring` | about 7 | 1.1 (1.0-1.6) |
| `tcp 2 ring` | about 7 | 11.3 (10.9-11.5) |
| `shm 64 tree4` | about 7 | 45 (37-89), 50 (35-61) |
| `tcp 64 tree4 48 0 300` | about 6 | 229 (201-258), 282 (252-344) |

Whole runs on 64 workers, with 13-23 others, as seconds of execution in three runs: `barrier` with one iteration,
0.011-0.016; with 5,000, 0.30-0.34; with 2,000 over TCP, 0.50-0.59; `tidewell steps=1`, 0.40-0.49. Open MPI's `barrier`,
run once straight after, took 0.47 and 3.7. That is no fair comparison: its ranks were unbound, it copes badly with other
load, and the load had risen to about 80 by the end of its TCP run.

## Who does the I/O

The compute thread does, since a thread hop costs a wake-up, and wake-ups turn out to be what is dear (see below). But
heartbeats must flow while that thread is in a kernel for a minute, and must share the data's fate: a firewall can drop
one connection and pass another. So there is no heartbeat connection. A second thread, the keeper, takes the same lock
four times a second, pings quiet links, and does all the I/O while the compute thread is away.

- Any byte is a sign of life, so a slow transfer that holds up a ping replaces it.
- Silence is counted in the keeper's ticks and not by the clock, so a worker that was paused accuses nobody.
- A worker that finishes says goodbye on each link, and its peers stop watching it. It keeps watching them: if the link
  breaks with its last packets in it, it may be the only one who knows.
- A link is never repaired. A new one serves later attempts, and the attempts that used the old one are told.

Seen on real clusters of five workers, as seconds until the next attempt: 0.05 after `SIGKILL`, 2.7 after `SIGSTOP`,
3.2 after stopping only the compute thread with `ptrace` (the process exited at 9.2), and 3.5 after a firewall rule
dropped one direction of one data connection. A run that spent 57 s in two matrix products, while a peer waited for
them, took one attempt. An idle worker used 0.05-0.08% of a core.

## Rings: no doorbell word

The first idea was one word for each worker, in which senders set a bit. That makes a hop three cache misses (the bell,
the ring's head, the data), and the bell is contended. Instead the length of a segment lies in its first cache line, and
the reader looks at the next such word of each ring that a `Session` uses. Those lines stay in its cache until a packet
comes. Other rings, and all of them while it sleeps, ring a bell over the local socket, which also closes when the peer
dies. The doorbell wasn't built, so this choice rests on that count and on the 1.1 us above. In a profile of `tidewell`
on 64 workers, looking at rings was 1.7% of the samples, and `sched_yield` with the switches that it causes 35%.

## Rings: giving pages back

A worker's resident memory grew from 34 to 125 MiB over 80,000 runs of `bench.load mixed --set retention=20` on 256 workers.
I suspected the caches of plans and inputs. Splitting the figure by `/proc/PID/status` showed otherwise: after 40,000 runs the
largest worker had 8 MiB of its own and 69 shared. Links outlive runs, and even small packets go round a ring in the end, so
each link came to hold its whole 512 KiB. That is bounded, but by 128 MiB a worker, or 16 GiB for all pairs.

| Option | |
| --- | --- |
| Smaller rings | Not built: large packets would pay. |
| Close idle links | Not built: a close can cross the start of the next run, and would then look like a crash. |
| The writer discards the pages that the reader has freed | Kept. That space is the writer's alone, so the two needn't agree on anything. A link that no run uses has its turn every 5 s. |

| The largest worker in each eighth of the time (MiB) | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before, 40,000 runs | 30 | 37 | 43 | 44 | 52 | 57 | 84 | 91 |
| After, 80,000 runs | 30 | 35 | 44 | 55 | 43 | 54 | 45 | 50 |
| 4 workers, 30,000 runs | 19 | 20 | 22 | 23 | 24 | 26 | 28 | 30 |
| The same with `worker_memory` of 8 MB | 19 | 20 | 21 | 21 | 22 | 22 | 22 | 22 |

Each row is one run on a shared machine. The median worker's shared memory stayed at 11 to 12 MiB over the last 45% of the
second run. The last two rows show that what still grows is the cache of inputs, which stops at its bound. I didn't time
the page faults of a run that follows a pause; a link's first run has the same ones.

## Waiting

The options are in `alternatives/transport_waiting.patch`.

**Sleeping** costs several times as much as polling: `shm 64 tree4` took 482 asleep, against 45-124 polling (7-15 others).

**Binding to cores** was expected to help, as it helps MPI. It lost by a factor of 15 to 70 with only a few other
busy threads, because a bound worker can't leave a core that one of them takes, and all wait for it:

| Command | Others | Unbound | Round robin | Neighbours together |
| --- | --- | --- | --- | --- |
| `shm 64 tree4` | 7-35 | 124, 45 | 3,176, 3,496 | 4,392, 5,680 |
| `shm 64 ring 1024 3` | 9-16 | 48 | 857 | 616 |
| `tcp 64 tree4 48 0 300` | 5-7 | 231 | 4,175 | 4,480 |

That ruled out binding at all times. On a quiet machine it gains a great deal: see [cores.md](cores.md).

**Other busy programs.** A yield to one of them costs a time slice, about 4 ms here. The first guess was to stop
polling whenever a yield is long. That alone would break the goal of falling at most 4x, given what sleeping costs. The
second was to keep off that core for a second, and to sleep once half the cores are avoided. That was worse than plain
polling in the first row below. There the other programs are in other scheduling groups, where a
yield gives them nothing: they take their turn in any case. The two cases differ in how many yields lie between two long
ones, so the final rule sleeps only if there were at most 8.

Medians of 3 or 4 runs, with 60-180 other runnable threads. The last column is from a later pass, with its own control.

| Case | Always poll | Always sleep | Avoid, then sleep | Final (its control) |
| --- | --- | --- | --- | --- |
| 8 workers, load only from other scheduling groups | 45 | 169 | 277 | 45 (polling: 34) |
| 16 workers and 2 busy loops of their scheduling group, on 8 cores | over 1,100 | 450 | 527 | 197 (sleeping: 326) |
| 4 workers and 4 busy loops of their scheduling group, on 2 cores | over 1,100 | 177 | 236 | 275 (sleeping: 193) |

With all 32 cores and 6-14 others, `shm 64 tree4 48 3 800` took 57-79 by the final rule, and 76-130 beside four busy
loops of its scheduling group (four runs each). Always polling took 76-152 beside them, so at that size the rule showed no gain.

Asking for a time slice of 100 us (`sched_setattr`) made no difference that showed above the noise. The polling times,
5 ms with a core to itself and 1 ms otherwise, are reasoned and not tuned.

## Smaller things

- **Congestion control.** BBR is the default here, and its pacing was suspected of costing time on loopback. Processor
  time for the same exchanges was 189-191 ms with BBR and 185-190 with Reno (1 KiB), and 268-283 against 269-276 (8 KiB).
  The system's choice stays.
- **Giving memory back.** After a run with 32 MiB packets, workers that began at 14 MiB kept 79-115 MiB despite
  `malloc_trim`, which doesn't shrink the tops of secondary arenas. With one arena they keep 47 MiB, of which 32 are
  the cached input. Blocks don't allocate, so the arena's lock is off the hot path.
- **Round trips** are the least of the last 8 pings on each data connection, since the others include time in which one
  side computed. Before a worker has a remote peer, it times opening a connection to the scheduler: the answer to `Hello`
  would include the scheduler's queue, which is longest just when a cluster starts.
