# Routes come from link costs

*Its routes for sums are superseded by [exchanges.md](exchanges.md).*

## The problem

A global sum and its broadcast are most of an iteration of conjugate gradient. No one shape suits both one machine and many.

One "sum and tell everyone" round over TCP, in microseconds, median of three, measured with a stand-alone program before the
design was fixed:

| Route | 64 processes on 32 cores, sleeping | The same, polling | 8 machines, 2.3 ms round trip |
| --- | --- | --- | --- |
| Star through one leader | 1,289 | 532–1,246 | 2,718 |
| Tree of radix 8 | 415 | 156 | 2,622 |
| Tree of radix 4 | 425 | 164 | 5,025 |
| Tree of radix 2 | 621 | 149 | 6,915 |
| Butterfly of radix 8 | 667 | 406 | 1,501 |
| Butterfly of radix 2 | 408 | 225 | 3,225 |
| `MPI_Allreduce` | | 236 | 3,107 |

On one machine, messages cost most and narrow trees win. Between machines, hops cost most and wide ones win.

## The choice

`span` (`src/partition/common/tree.cpp`) builds a tree among machines and one within each, and picks each radix from that link's
latency and cost a message. Radices are powers of two and subtrees are aligned runs, so they coincide with the pairs of
`add_n`, whose order is fixed by the graph: any route gives the same bits. Summing in an order-independent way (ReproBLAS)
would free the routes altogether, but its dot product is reported 4x slower.

Sums, broadcasts, decisions and progress all call the same function with the same arguments, so control lands on edges that
carry data.

That was not quite true. A large value takes a narrower tree than control's, and `beam`, which broadcasts 4 KiB, sent 32 control messages
an iteration by themselves. The control tree is now whichever of the trees for the frame's message sizes has the most edges with data: 2.8.

## A loop with no sum

`nested`'s inner loop is a counted ring exchange. One decision an iteration to each peer would be 63 messages an iteration.
Batches of half a window down a tree, with reports back, come to about 8 on paper. Laying the trees along the whole ring
would make it 0, but control that rides moves one edge an iteration, and 32 edges down plus 32 back is twice the window. So
the ring is cut into chains of at most three edges around a few hubs, and only the hubs get messages of their own.
