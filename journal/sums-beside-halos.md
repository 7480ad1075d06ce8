# Sums beside halos

## The problem

On 64 machines `implicit_heat` took 76 ms an iteration, with two sums of 15 ms, 6 ms of arithmetic and 33 ms of halos ([separate-machines.md](separate-machines.md)).
That is all three end to end, though the plan was meant to send its halos beside a sum. `rehearse` let bytes take no time, so it couldn't show that. With `--bandwidth`, each connection keeps its
packets in order, and a machine's connections take turns. It then showed two causes.

- **Some of a sum's links were also a halo's.** A hub's neighbour sent its term behind 455 kB, and everyone waited for that term.
- **A halo left as late as it could.** CG sent the rim of `r` beside its second sum. The rim of `q = A p` is there before the first.

## Where the heavy main job's time goes

I followed the critical path of a timeline of 60 iterations on 64 machines, back from its end (`alternatives/critical_path.py`).

| Of an iteration's 44 ms | ms |
| --- | --- |
| Small packets in flight: 5 ms each on that path, where the median one takes 1.3 | 28 |
| The three blocks that a sum waits for | 8.7 |
| Halos, ahead of a term or a total on their link | 3.3 |
| Writing packets | 2.1 |
| The block that works out the rims first | 0.8 |

So the slowest teams were a fifth of it, and not half, as I had thought. The compiler can remove about 6 ms. Most of the rest is the last of 64 packets, mostly to the same few machines.
I guessed that workers fall asleep just before a total comes, since they poll for 10 ms. But a packet takes as long to one that has waited 20 ms as to one that has waited 2.

## What each change gains

Hops an iteration in `rehearse`, on 64 machines with four hubs. The solvers have 160³ points and 15 MB/s, so a product's halos take 6.8 hops, and a sum 3.

| | Least | Before | Sums keep off the halos' links, and CG's halo may leave at either sum | Only products travel |
| --- | --- | --- | --- | --- |
| `cube`: a stencil beside a mean, which shows the links' gain alone | 7.8 | 9.9 | 7.9 | 7.9 |
| `implicit_heat` | 7.8 | 14.1 | 8.1 | 8.1 |
| Jacobi CG, with variable coefficients | 7.8 | 14.1 | 7.8 | 7.8 |
| BiCGStab | 15.6 | 25.0 | **32.5** | 15.7 |
| Heavy `tidewell`, at 100 MB/s | 6 | 8.7 | 6.1 | 6.1 |
| CG with `variant="single"`, and small halos | 3 | 3.5 | 3.5 | 3.0 |

- **Links.** Hubs are chosen so that no two are neighbours, and a hub's neighbours are served by another. A star or a butterfly leaves no such choice, so among 16 machines or more it gives way to hubs
  if the halos take longer than a hop. From a star, `implicit_heat` fell from 12.5 to 9.3, and from a butterfly from 12.0 to 9.2. Control follows the sums.
- **Only products travel.** A worker mirrors the rim of every vector that is updated element by element, and is sent only what is made from a halo.
- **No rims first where a halo has time.** That block came ahead of the sum's. And a flush writes its short packets first. Virtual time shows neither.
- **Mirrors last.** A mirror shared a block with its array's update, which then waited for the halo. If the passes are long, mirrors now have a last block of their own. Jacobi CG on 330³ points and 16 machines,
  whose halos need 29.9 hops, fell from 31.8 to 30.4.

A second connection for small packets was only reasoned about. It would double the handshakes, and a tunnel between two machines would still queue both in one line.

## What went wrong

- My first version let the existing policy, one exchange beside a chosen sum, serve a lone exchange too (`alternatives/lone-exchange-at-any-sum.patch`). It priced each value's halos as if they had the port alone,
  so BiCGStab sent three arrays where it had sent two. Now all that leaves between two sums shares the port.
- That price, applied to every loop, made multigrid choose deeper halos: twice the operations, and 11% more bytes. It now holds only where exchanges alternate with sums.
- Where every worker reads a few columns of all the others, each mirrored them, and loaded a whole input to start. The policy now leaves such loops alone.
- At the measured rate the heavy job's halo just fits one sum, and the policies tie. In the timeline the slowest halo of an iteration took 15.6 ms, and the slowest small packet 8 to 10. So the price counts the bytes twice.

## Control with one sum

A hub got the leader's `go` before the last of the other hubs' terms, and passed it on alone. The total goes down as the next step's state, so no task of the condition sent it, and `go` had nothing to wait for.
Now the scalars are rotated into the condition, and `go` waits for the task that makes them. That is the proof's second way of holding a message, unchanged. Control packets an iteration fell from 45 and 22
to none, for `single` and `pipelined`. A loop whose blocks are too long to rotate still sends `go` alone, to each machine that a hub other than the leader serves.

## On 64 machines

With the links and the products, but not yet mirrors last. A sum took 15.7 ms, and a link carried 39 MB/s to one machine and 97 to all. Other hours' clusters aren't comparable, except through MPI.

| | Before | Now |
| --- | --- | --- |
| Heavy `tidewell`, iterations a second | 21, 24, 17; MPI 23, 21, 20 | 25.1, 29.8, 24.8, 28.8; MPI 22.0 in one run |
| `implicit_heat`, ms an iteration | 76 | 53 over 468 iterations, but 87 by the difference of two short runs |
| `hub_ranks`, ms ([partners.md](partners.md)) | 711 | 453, which is 1.40 times its limit |
| `drifting_charges`, seconds a step | 6.4 | About 5.5 in a like program, of which 1.5 are computing |

Two faults showed, and were mended afterwards. Only the first change was measured. The benchmark now times five seconds of one run.

- Where a star had given way to hubs, rotation still counted one hop for `go`, which then went alone and cost a hop: 40 control packets an iteration. Rotation now looks at the loop's own messages. From a star, `implicit_heat` fell from 9.3 hops to 8.1.
- The heavy job's rims still left first. Its rows are arrays of their own, so it was the lowering that split them off.
