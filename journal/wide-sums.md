# Sums among 64 machines

## The problem

On 64 machines the butterfly of [exchanges.md](exchanges.md) had twice done worse than the star that it replaced, against the model's word,
and sent three times the packets. This time the routes ran by turns on one cluster (`alternatives/wide-sum-knobs.patch`): one worker on
each of 64 virtual machines, 56 of them with 2 cores. All gave the same bits.

| Route | Packets a sum | `barrier`, iterations a second | `tidewell`, 120 iterations | One sum by a stand-alone program, ms |
| --- | --- | --- | --- | --- |
| **Star** | 126 | 95, 97, 97 | 33, 35, 44 | 9.1 |
| Tree of radix 8 | 126 | 58, 76, 98 | 25, 27, 29 | 8.8 |
| 4 hubs of 16, all to all | 132 | 76, 79, 86 | | |
| 8 hubs of 8, all to all | 168 | 78, 82, 83 | 26, 29, 30 | |
| 16 hubs of 4, all to all | 336 | 72, 81, 89 | | |
| Butterfly of radix 4 | 576 | 60, 69, 72 | | 10.4 |
| Butterfly of radix 8 | 896 | 57, 69, 82 | 31, 32, 33 | 10.0 |
| What the model chose: radix 4 for `barrier`, 8 for `tidewell` | | 62, 64, 71 | 29, 38, 39 | |
| All to all | 4,032 | | | 16.1 |

MPI made 26 iterations of `tidewell` a second. Hubs had looked like the safe middle, with three hops and few packets. They lost, and in
`tidewell` their decisions travelled alone.

## Why

Round trips were timed on 63 of the links. The least was 0.9 to 3.1 ms, the mean about 1.6 times the least, and the 99th percentile up to
16 ms. A level of a route waits for the last of its packets, and the model took the median link's best time for all of them.

Its other input was wrong too. A train of 16 pings had put a message at 62 to 107 µs. That is a thirtieth of the round trip, which is what
one more round trip for TCP's window of 10 packets would add. A timeline shows 7 sends taking 130 to 170 µs. The window is the likely cause, and
wasn't confirmed.

## The choice

A level now costs `latency × (1 + 0.5 ln packets)`, as the last of many delays with an exponential tail does, and a message costs twice the
time that writing a ping takes. The train is gone. With 1 ms and 40 µs, the model gives:

| Sum among 64, ms | Model | Today | The earlier cluster |
| --- | --- | --- | --- |
| Star | 8.7 | 9.1 | 8.9 |
| Butterfly of radix 8 | 9.2 | 10.0 | 6.8 |
| Tree of radix 8 | 10.5 | 8.8 | 10.4 |
| Butterfly of radix 4 | 11.6 | 10.4 | 7.3 |
| All to all | 10.2 | 16.1 | 11.4 |

The 0.5 was chosen with these figures in view, so they don't test it.

## On the next cluster it was wrong twice

A second cluster of 64 machines, 90 minutes later, was steadier: MPI made 53 iterations a second. Rates of `tidewell`, in the order run:

| Build | Route | Packets an iteration | Rate |
| --- | --- | --- | --- |
| The model above | All to all | 8,087 | 33, 41, 40 |
| With a butterfly's radix kept to 16 | Star | 379 | 47, 49, 53; 51, 66, 54 |
| `266ea1f` | Butterfly | 1,188 | 25, 83, 77, 72 |
| With the radix kept to 16, again | Star | 379 | 54, 67, 60, 60 |

First, writing a ping evidently takes well under the 20 µs that had been assumed, and says nothing of what 4,032 packets at once do to
the network. The model chose all to all. Hence the limit on the radix.

Second, the butterfly won here by a quarter, once its connections were open. Over the four clusters on which real runs have taken both
routes, the star's rate was about 1.1, 1.1, 1.1 and 0.8 of the butterfly's. That is a draw. The star stays because it sends a third of the
packets and has no slow first run, but **the main job on 64 machines got no quicker**, and no formula has yet told the clusters apart. So the routes are now
[timed on the cluster](timed-routes.md), and the model serves only large values, few machines and a cluster's first seconds.

## Eight machines: what made no difference

Iterations a second on 8 machines of 8, four runs of each, by turns:

| Waiting | Congestion control | `barrier` | `tidewell`, short | `refine` |
| --- | --- | --- | --- | --- |
| **All poll** | **BBR** | 248–275 | 97–110 | 383–448 |
| All sleep after 30 µs | BBR | 240–273 | 84–102 | 378–420 |
| Only workers with a socket poll | BBR | 232–282 | 99–128 | 393–478 |
| All poll | CUBIC | 271–292 | 97–119 | 439–459 |
| Only workers with a socket poll | CUBIC | 219–304 | 94–122 | 382–462 |

All to all by UDP took 1.8 to 2.0 ms, and by TCP 1.6. In a timeline, an iteration of `tidewell` took 4.3 ms, when two sums by the
stand-alone program took 3.1 to 3.5. The rest is the 0.15 ms that a hub takes to write its seven packets, the tree within each machine, and a few
iterations in a hundred that take 10 ms.
