# Two exchanges an iteration

## The problem, and its limit

After [hops.md](hops.md), conjugate gradient waited for three messages between machines in a row, and for four on more than 12
machines. Its data allows two: one exchange for each global sum. The third was the `go`, which only the leader may give.

Figures are iterations a second on 8 virtual machines of 8 cores, with a round trip of 2 ms, all within eight minutes. Each is one
run, and runs of one setting differ by up to 25%. There, one all-to-all sum by a stand-alone program took 2.1 to 2.3 ms, so the
limit for `tidewell` was 217 to 238. MPI made 85 and 88.

## One all-reduce

Two passes used to guess sums back from fragments, and dividing arrays built a third kind of tree. Now `add_n` across workers and
every divided reduction are one operation, `all_reduce`, and one pass routes it. A route passes on lists of whole subtrees of
`add_n`, and joins siblings wherever they meet. So any route keeps the bits, with 3 workers a machine as with 8.

What follows from a total (alpha, beta, and carried scalars such as r·r) is worked out on every machine. That takes `barrier` from
two hops to one.

| Route on one machine of 32 cores | `barrier`, 8 workers | 32 | 64 | `tidewell`, 64 over TCP |
| --- | --- | --- | --- | --- |
| **Tree** | 110–133k | 58–71k | 19–39k | 1,664–1,900 |
| Butterfly, radix 2 | 107–118k | 44–60k | 15–23k | |
| Butterfly, radix 8 | 105–132k | 39–61k | 14–25k | |
| Butterfly of the model's radix | 112–141k | 41–71k | 17–24k | 1,173–1,443 |
| Trees of 4, then a butterfly | 112–135k | 50–60k | 26–38k | |

Those are ranges of nine runs, or six over TCP, on a quiet machine. The model had predicted that a butterfly would win by 20%. It
never won, so a machine keeps its tree. Even one level takes 8 µs: the cost is the executor's turn, and a fence for each ring that
it writes. Coming near one cache line for each worker needs a line that many read, outside the rings. That isn't built.

Between machines the cost of a message is now measured, by a train of 16 pings. It was 62 to 107 µs, where 10 had been assumed.
That would explain why all to all lost on 23 machines, and the limit of 12 machines is gone.

| One sum among 8 machines, in ms | Measured | Model, with 1 ms a hop and 80 µs a message |
| --- | --- | --- |
| All to all | 2.1, 2.3 | 2.1 |
| Butterfly of radix 4, and of 2 | 2.6, 3.3 | 2.6, 3.5 |
| Star | 2.5 to 2.6 | 2.6. It first said 3.1, by charging the root for sending and receiving in turn. |

Timing whole routes when a cluster starts would need every connection open. It was only reasoned about.

## Rotation

The operations that could start before `go` arrives, and that another worker waits for, move into the condition. Nothing in the
executor is speculative, so the proof grew by one table. A decision waits for the packet of its own step's exchange.

| `tidewell steps=1 limit=40`, 64 unbound workers | Hops | Rate | Control messages in the run |
| --- | --- | --- | --- |
| Trees | 4 | 133, 136, 144 | 1,176 |
| Exchanges | 3 | 129, 130, 144 | 25,393 |
| **Exchanges and rotation** | 2 | 130, 149, 175 | 1,017 |

The first run of each also opens connections. The gain is smaller than the count of hops suggests, since on these links an exchange
costs nearly what a star's two hops do. With one worker on each machine, the rate was 189 and 198, or 85% of the limit. Most of
the 1,017 were Newton's decisions, which have since come to ride on the inner loop's packets.

The simulator found one fault. An `exit` could arrive during a long block of the condition, take away its last reader and free
its output. A block's outputs now fill their slots when it ends.

A sparse product can fail, so it moves only if its indices were inspected. Holding a failure back until `go` would cover the
rest. It was only reasoned about.

## On 64 machines it didn't pay

The stand-alone program's sums took, in ms: butterflies of radix 8, 4 and 2, 6.8, 7.3 and 8.9; trees of radix 16, 8 and 4, 7.7, 10.4
and 10.9; a star 8.9; all to all 11.4. The model chose a butterfly of radix 4.

| 64 machines of 2 cores | Messages an iteration of `tidewell` | `tidewell` | `barrier` |
| --- | --- | --- | --- |
| Butterfly and rotation | 1,210 | 72, 73, 76 | 181, 192, after 51 while connecting |
| The code before, with a star, two minutes later | 386 | 81, 84 | 151, 192 |

So the new route meets the stand-alone program's limit of 74, and yet the old one was 11% quicker. That is within the drift, but it is
the second time that a star has done better on many machines than a count of hops and messages says. Each level of a butterfly
waits for the slowest of hundreds of packets, which the model leaves out. It wasn't refitted to five runs. The next step is to
time the two routes by turns.

## Why `refine` and `barrier` had slowed down

Workers that fill a machine were bound to a core each. These links are tunnels whose threads need a core for every packet.

| 64 workers | `barrier` | `refine` |
| --- | --- | --- |
| Bound | 253, 274 | 223, 284 |
| Bound, yielding at every look | 249, 302 | 326, 340 |
| Bound, sleeping after 50 µs | 255, 306 | 339, 348 |
| **Unbound** | 301, 332 | 406, 439 |
| Unbound, sleeping after 50 µs | 282, 308 | 381, 396 |
| For scale: 8 workers, one on each machine | 423, 436 | 482, 527 |

A run that spans machines is now left unbound.

## Lost packets

Sending a packet again on the same connection only queues it behind the gap. An empty frame does as well: its acknowledgement
makes TCP repeat the segment. It follows after four round trips, or after a third of one on a link that has lately lost a packet,
since TCP allows a quarter for reordering. With 1% of one machine's packets lost, one worker on each of 8 machines made 147, 151 and
169, against 189 and 198: 1.28 times slower, where it had been 5 times. A second connection, or datagrams, would hide a loss
altogether. They were only reasoned about.

## Halos first

A halo that is a small part of a long block gets a block of its own. If it is a box of a long elementwise pass, that box is worked
out twice. On an RCM-ordered mesh the timeline now shows the halo leaving before the product. `tidewell` on 33 million points
gained nothing that two runs could show (25 and 32, against 29 and 30, with its output's transfer).

## `beam`

An iteration takes two hops: the hidden state goes out with the `go`, and the proposals come back. Its data allows one, if every
machine gathered all proposals and made the selection itself. That needs 7 times the bytes and a copy of the 16 MiB embedding on
each machine, and the selection's lookups can fail. It isn't built.

## Against the targets

| Work | Target | Measured | |
| --- | --- | --- | --- |
| `tidewell` | 2.4 times MPI | 1.7 on eight machines; 1.2 on 64 | **Missed** |
| `refine` | 2.5 times MPI | 1.3 on eight machines; 1.0 on 64 | **Missed** |
| `tidewell` with 1% of one machine's packets lost | At most 1.3 times slower | 1.28 | Met |

On eight machines, the stand-alone program's hops would allow 435 to 476 iterations a second of `barrier`, and 854 of `refine`.
