# One link for each machine

## The problem

Each worker had its own TLS channel, and dialled every coordinator five times a second while it had no scheduler. One thread accepts them, at about 1 ms each.
So 65,536 workers needed over a minute, by estimate, and drop their attempts after 30 s. Many connections on one slow link also [silenced each other](bugs/many_logs_silence_a_worker.md).

## The design

The supervisor's event loop carries its workers' calls (`worker/machine_link.h`). The state machines of the worker and the scheduler still see one ordered channel for each worker, so the simulator's model of them holds.

- **Two connections** (`net/trunk.h`). Heartbeats, and 4 KiB of each channel's other messages in half a second, take one, and the rest takes the other. The receiver puts each channel back in order. A message that comes early counts as a sign of life, as the bytes of a long one do.
- **A cut of only the bulk connection** stops those signs after 1.5 s, so it is noticed after 4.5. Only workers that wait for it are affected.
- **The machine searches.** It asks each coordinator five times a second over one connection, and names the workers that wait. Their calls go through only once that one is elected.
- **A link on which TCP repeats itself gets no new calls,** since it may pause for as long as a cut lasted. A worker that hangs up and calls again thus gets a new connection, as before.
- **A waiting hello goes stale.** One that is a second old, or older than its worker's last welcome, is turned away and made anew. I missed the second case until a test's new scheduler got no claims.
- **To another build, a link's first message is a hello.** So an old scheduler refuses a new machine in the usual words, and a new one still takes an old worker's plain channel.

| Option | Verdict |
| --- | --- |
| Heartbeats overtake other messages | Only reasoned about. A pulse could say "not working" while the result waits behind a neighbour's log, and the simulator would have to model the disorder. |
| Turning calls away at once, as a coordinator does | Built first. It is 650,000 calls a second in all, which swamped the benchmark's cores: 5,504 of 65,536 had joined after 40 s. |
| A standing link to every coordinator | Only reasoned about. It saves one handshake of two, which mostly falls in the election anyway. |
| Batching all heartbeats of a machine, and deleting resting workers' notes | Only reasoned about. The scheduler would handle 262,000 heartbeats a second. |
| Loopback TCP between worker and supervisor | It would pass the machine's firewall and use ports. A Unix socket with no file needs neither, and the kernel names the user at its other end. |

Each worker also used to time its round trip to a new scheduler by three connections, which makes 196,608. The machine now does that once.

## A crowd is its own fault

The first version that passed the fault tests still collapsed with 65,536 workers on four busy cores. Every timeout that suits one worker made more work. These came in three steps, so they weren't timed alone.

| Step | Change | All back after |
| --- | --- | --- |
| 0 | A link that is silent for 1.25 s, or unanswered for 3, is dialled again. Calls wait for the bulk connection. | 10.6 s once, and once never, with [handovers](bugs/crowd_hands_the_scheduler_on.md) |
| 1 | While packets pass, it waits 10 s on the same link. Calls go through before the bulk connection is open. | 10.6 s, and a worker that hung up on its slow welcome cost the attempt |
| 2 | The link tells workers that their calls are alive. The scheduler's thread takes hellos for at most 100 ms at a time, after other messages. | 10.1 s |
| 3 | A connection that has already closed gets no handshake. The 3,072 that time round trips had pushed real ones out of the server's 2,048 places, which I inferred and didn't count. | 5.4 and 5.6 s |

## Measured

All figures are from four cores of a busy machine, which three coordinators, their etcd and all stand-ins shared. So they are only a guide.

| `bench.elections`: 1,024 machines of 64, and a run of 8,192 | Three kills in one run |
| --- | --- |
| The first worker is back, which is the election | 3.0, 3.4 and 3.4 s |
| All are back | 4.6, 5.9 and 5.2 s |
| The run is adopted, from [its stored plan](written-once.md), with no restart | 4.7, 5.9 and 5.5 s |
| The scheduler's process in between, with no checkpoints | 0.56, 0.33 and 0.30 cores |

With `--direct`, where each worker dials as before, 16 of only 4,096 had joined after 20 s, in one run. Both ends of those handshakes shared the cores, so real machines would do better.

The extra hop's cost was lost in the noise. In three turns on a local cluster of four, a tiny run's median was 27, 36 and 45 ms before, and 24, 74 and 40 after. The main job's was 0.89, 0.85 and 0.73 s, and then 0.70, 0.76 and 0.69.

## Next

- Time the extra hop on a quiet machine, and the election on real ones. `--pause` hasn't been run.
- A paused supervisor now cuts off all its workers, and one machine's large messages wait for each other.
- The other coordinators still list each calling worker, four times a second. Lists by machine would be 64 times as short.
- Only unit tests cut the bulk connection alone. No test shows that hellos wait for heartbeats, or that closed connections get no handshake, but for this benchmark.
