# Links whose packets cost processor time

## The problem

On 64 machines the workers were 90% busy, mostly polling, on the cores that the tunnels need too. Up to 53 packets an iteration carried only control.
And with teams, one thread both computes and carries a whole machine's traffic.

Unless they say otherwise, figures are from network namespaces on four cores of a busy virtual machine, with TLS. Each namespace ran `alternatives/tunnel.cpp`
on its own cores, at 220 MB/s and a round trip of 1 to 1.4 ms. `alternatives/network-knobs.patch` switches each change while a cluster runs.

## Waiting

I expected sleeping to be free beside a hop of a millisecond. It costs about a quarter of a millisecond a sum here.

| `tidewell` on 2 machines of 2 cores, by turns | ms an iteration | Workers busy |
| --- | --- | --- |
| All poll for 10 ms | 1.57, 1.57, 1.47 | 74% |
| **The first of each machine does, and the others for 0.2 ms** | 1.70, 1.81, 1.94 | 52% |
| All poll for 0.2 ms | 4.80, 2.27, 2.24 | 15% |

So with a tunnel this cheap, the chosen rule costs 8 to 32% of a short iteration. On real machines each setting ran once, in this order, and the drift was as large as the differences:
a minute earlier the first row had made 59 and 16.9. They show no loss, and prove no gain.

| Iterations a second | `tidewell` on 8 machines of 8, twice | Heavy, 64 teams | `implicit_heat`, 64 teams |
| --- | --- | --- | --- |
| **As chosen** | 81, 91 | 16.1 | 8.6 |
| All poll, with the old nudges | 61, 61 | 15.3 | 7.7 |
| All sleep after 20 µs | 39, 50 | 18.5 | 7.7 |
| As chosen, with delayed acknowledgements | 47, 56 | 19.4 | 10.5 |

BBR's pacing was suspected of slowing the heavy job, whose slowest halo took 25 ms and the median one 4.4. But both of a machine's halos were late together, because its thread was in a block:
six machines computed for 20 to 26 ms an iteration, and most for under 5.

## Nudges

A nudge follows a packet that may be lost (`transport/overdue.h`). It was due after four of the link's best round trips, and a sum among 64 machines takes eight. TCP holds an
acknowledgement back for the answer, so in a slow loop sound packets looked lost. A nudge now also waits for twice the link's longest recent gap between packets, up to 50 ms.

| | Before | After |
| --- | --- | --- |
| `tidewell` on 16 machines, TCP segments an iteration. With no nudges at all there are 90. | 111 | 90 |
| Its ms an iteration, where the cores were the limit | 8.9 | 8.9 |
| 4 machines, of which one loses 1% of its packets, ms | 2.17, 2.19, 2.20 | 2.21, 2.22, 2.20 |

Asking TCP to delay its acknowledgements saved no further segment.

## Large packets beside arithmetic

The compute thread moves the bytes, so during a block of under 50 ms only what the sockets' buffers hold went on. The keeper stood in after a quarter of a second.
Once bytes have piled up at a socket, it now looks each millisecond. At first it went by a packet's size, but an exchange among all travels in short ones.

| 8 MB each way beside about 35 ms of arithmetic, by turns | ms an iteration |
| --- | --- |
| Before | 95, 86, 98 |
| After | 76, 71, 88 |

The link alone takes 37 ms of that, and the packet also has to be computed, copied and encrypted, so the overlap is far from whole. The halos of CG on 180³ points were hidden already: a link that needs 6.5 ms for them gave 20 to 24 ms an iteration, and an unlimited one 20 to 28.

TLS now reads ahead, which halves the system calls for a small packet. I didn't time that alone.

| Not built | Why |
| --- | --- |
| Fewer copies | A byte is copied two or three times at each end, outside the kernel. All of those are 11 to 18% of a worker's time in pure exchanges, beside 20 to 52% in the kernel and 9 to 24% in the cipher. |
| Huge pages for long packets, whose page faults show in a profile | With `glibc.malloc.hugetlb=1`, 16 MB each way took 106 ms against 109. |
| Several threads for the links | One thread moved 200 to 300 MB/s each way with packets of 1,500 bytes, while it also computed them and did the kernel's work for both ends. That about fills these tunnels. **It won't fill a link of 10 Gbit/s,** so there a machine needs several ranks. |

## Control packets

`rehearse` counted packets between machines that carry no value, for each iteration on 64 workers. The ranges are over four routes.

| Program | 8 machines | 64 machines |
| --- | --- | --- |
| `tidewell`, `cg`, `barrier`, `beam`, `ls.solvers.cg` | 0 to 0.1 | 0 to 1.9 |
| `tidewell` with long rows, in a run of only 40 iterations | 0.3 | 3.0 to 4.7 |
| `pipeline` | 0.7 | 2.4 |
| `nested`, `refine` | 1.0, 0.5 | 3.8, 4.1 |
| `ls.solvers.cg` with one sum, by 8 hubs | | 51 to 52 |
| The same by a star, a tree or a butterfly | 0 | 0 to 1.2 |

Both sizes of `tidewell` send 120 to 190 in all, as loops start and end, so their steady iterations send none. Two cases remain, and I changed neither.

- **Counted loops with deep halos.** In each window of 32, every worker must report once and be told once, which makes 126 / 32 = 3.9. One packet does both only if it passes from worker to worker
  in a ring. That would make 2, but a window would take 64 hops.
- **One sum an iteration, by hubs.** Each hub has the total when the leader does, so `go` reaches it a hop after it has passed the total on. Its machines need `go` to make their next terms, so there is no later
  packet to ride on. Holding the total back costs a hop: pipelined CG takes 3.8 hops by hubs, and 4.7 by a tree. Only hubs that decide for themselves could have both, and a condition has one owner.

  Holding it back was [built later](alternatives/go-rides-with-totals.patch): each machine carries its own copy of the step's length, so the total and `go` leave a hub together. For 100 iterations on 512² points:

  | | Control packets | Data packets | Hops |
  | --- | --- | --- | --- |
  | `variant="single"` | 4,955 to 7 | 31,169 to 31,289 | 381 to 432 |
  | `"pipelined"` | 2,604 to 55 | 30,662 to 30,718 | 332 to 335 |

  So the window allows next to none. But `go` alone lets the halos leave sooner. By the [timed routes](timed-routes.md), half a hop takes about 0.8 ms and a hub's seven packets 0.2, so it wasn't kept. It didn't run on real machines.

## Routes

A bare sum among 64 real machines took [8.1 to 8.8 ms by the best three routes](separate-machines.md), of radix 4 and 8. Narrower and wider fans took 9.4 to 12.7. The routes that a cluster times include
the tree and the butterfly of radix 8, and the butterfly of radix 4 was within 4% of the better of those. So the candidates stay.
