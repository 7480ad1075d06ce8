# Loading large inputs

## The problem

16 GiB of inputs took 15 to 18 s to reach 64 workers on a busy machine, and as long again the second time: a worker's 256 MiB
didn't fit its cache of 64.

## Where the time went

4 GiB on 32 workers took 2.35 s, for 2.19 of which the storage node's one network thread was busy, nearly all in the kernel. Its
other threads used 6 s to read, hash and copy, and the workers 9 s, but those ran side by side.

## The first load

| Option | Result |
| --- | --- |
| Fewer copies in the node | Not built: they aren't on the busy thread. |
| Several network threads | Not built. It is the remedy for workers on other machines, where a node still sends about 1.9 GB/s at most, and less with TLS. |
| **Read a nearby node's files directly** | Chosen. 4 GiB on 64 workers took 1.23 s (0.50-1.41), against 1.97 (1.82-1.98), in three runs on an idle machine. |
| That, into huge pages (`MADV_HUGEPAGE` on each buffer) | 1.75 s (1.58-1.81). Page faults were a large part of a worker's profile, so this was expected to win. Dropped. |

Chunks are named by their content, so a worker can check a file by itself, and needs no agreement with the node. A read of a file has
no deadline, though, and a hung disk would hang the run where the client now asks another node. So the worker takes only what the
system has cached (`RESOLVE_CACHED` and `RWF_NOWAIT`). For the rest the disk is the limit, and not the network thread.

## The second load

A larger fixed cache would be memory that admission doesn't know of. Having the scheduler count it would make runs wait for
memory that could simply be freed. But every plan states its bound, so a worker knows what is promised: its cache gets the rest,
up to half. An attempt takes its hits before it makes room, or a run that needs most of the memory would evict its own input.
Large entries go after 10 idle minutes, so that an idle worker is small again.

A second run over 4 GiB executes in 0.06 s. Runs that start together with a new input still each load it, and then keep one copy.

## Together

`bench.load inputs`, on 64 workers, in seconds from the submission to the result. That includes the client's own check of the sums,
which is most of what is left of the second run. The host was noisy.

| | First run | Second run |
| --- | --- | --- |
| 4 GiB before, twice | 2.5, 3.0 | 2.4, 3.0 |
| 4 GiB after, twice | 0.6, 0.8 | 0.4, 0.3 |
| 16 GiB after, once | 4.6 | 1.2 |

The matching pass of 16 GiB before the change ran out of time, with no figure. The store's peak memory was 81 MiB, where it had been 1,167.

## On separate machines

There the 16 GiB were right and in time, but a storage node's peak was 5,061 MiB. With 64 workers behind one link, nearly every read was
slow enough to be asked of the next node too. The loser's reply still had to be sent, and a client may leave 64 MiB unanswered on each
node: 4 GiB for 64 workers, and 16 for 256. I read that from the code, and the remedy bears it out. A worker now awaits at most two
chunks from a node. The peak fell to 1,353 MiB, and loading took 30.1 s against 31.7. Patience that follows the measured rate would
also save the repeated traffic. It wasn't built, since it would slow the way round a paused node.

## Each byte once

On slow links, 732 MiB reached one machine at under half of the link's rate. The machines' counters of received bytes showed why: one that
needed about 1.2 GiB had received 2.3. Reading the code gave five ways in which a byte crossed a link needlessly.

| Waste | Options | Chosen because |
| --- | --- | --- |
| On a full link nearly every read was slow, and so was asked of a second node | A longer fixed patience; **patience that starts again whenever the connection moves**, with a cap of four times the recent requests' time | A paused node is still passed in 134 ms, and a slow one by the cap. |
| Each worker fetched an array that all of them read | A proxy process; one worker that serves each chunk; **a ring in shared memory** | A proxy has one network thread, and both others fail with their server. Digests make the ring safe with no trust in its locks. |
| A worker read whole rows for its columns, or made a call for each row | Share those through the ring too; **name the ranges as combs** | The ring would still bring all columns to each of several machines. |
| A coordinator served a download from the chunk's first home, which was mostly another machine | **Ask the own node first** | |
| A put sent three copies over one link, and waited for two | Leave the third to repair; a chain of nodes; **two copies, and a node passes on the third when it is quiet** | Repair can take five minutes. A chain would halve the writer's bytes again, but it loads the storage nodes, which were the limit here. |

Only the chosen options were built. The last one has a price: a large chunk has two copies for up to some 10 s, where it had them for milliseconds.

`bench.transfers` with 256 MiB, in MB/s for each try. There were three coordinators of 2 cores, a client of 4 and three machines of 8, with TLS. The builds ran one after the other
on the same machines. Plain TCP between a worker machine and the coordinators made 58 on one stream, and 203 to 219 on twelve, in a short test that includes their start.
The client's made 400 to 600 on twelve. The tunnels use the machines' own cores.

| | `266ea1f` | After | Mostly from |
| --- | --- | --- | --- |
| Load on one machine | 124, 119 | 235, 310 | Patience |
| Load on three | 204, 266 | 316, 320 | Patience |
| The same array on each of 8 workers | 17 | 163, 134 | The ring |
| Columns on 8 workers | 47 | 225, 172 | Combs |
| Store from one machine | 75, 77 | 150, 196 | Two copies |
| Store from three | 145, 146 | 161, 180 | Two copies |
| Fetch a result | 136 to 160 | 296 to 322 | The own node |
| Upload | 81, 89 | 92, 121 | Two copies |

The changes weren't timed one by one, but each row exercises mainly one. An upload is far from the client's link: the coordinators together receive each byte twice and send it once.
On an earlier set of such machines, plain TCP between coordinators made 83 to 108 MB/s, and the tunnels took more of their time than Loomsplit did. So I take those links for the limit. Untried: loading while the graph compiles.

## How workers load inputs in 0.2.0

A worker reads only its own ranges of the inputs, and of constants of over 4 KiB, which it takes straight from the graph's
file. Constants that the partitioner makes, and plans of over 8 MiB in all, go through the store too.

Of a column or a tile, the node sends only those bytes. If a storage node on its machine has a whole chunk in the system's file cache, the
worker reads that file itself, and checks its digest. A whole chunk that several workers of one machine need crosses the network once: while they load,
they pass the latest 256 MiB through shared memory, check the digests, and keep those pages instead of a copy each. Loading stops if the attempt ends.

It then keeps the ranges, by content, for later runs that need the same ones. What no run is using takes at most half of the
worker's `memory_bytes`, and is dropped before a run needs the memory that its plan was promised. All but 64 MiB of it goes
after 10 idle minutes.
