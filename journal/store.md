# The store and the network layer

All figures are from 2027-01-05, on a 32-core virtual machine with ext4, at a load average of 28 to 56 from
compilers. They are good for factors of two and no finer. `alternatives/store_bench.cpp` makes them; there were four runs,
the last with TLS.

## Group commit: not used

64 workers each put 100 KB at the same moment. The guess was that 128 separate syncs would be several times slower than
one shared commit. Median time for the whole burst, on the bare file system:

| Way | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| Each of 64 threads syncs its file and directory | 10.9 ms | 21.2 | 18.5 | 16.1 |
| Write all, `syncfs`, rename all, `syncfs` | 15.7 | 27.2 | 19.5 | 13.9 |
| Append to one log, one `fdatasync` | 13.7 | 22.9 | 15.7 | 10.9 |

The guess was wrong: there is no difference beyond the noise. The likely reason is that ext4 already joins concurrent
syncs in one journal commit. `syncfs` would also wait for every other program's dirty data, and a log needs an index and
compaction. So a node has 64 threads and a file for each chunk. A disk with slow flushes was not measured.

## Ranges: verified by the node, once

A range can't be checked against a whole chunk's hash. The options:

- The node reads and hashes the chunk for each range: 178 to 221 ms for 64 ranges of one 2 MB chunk.
- The node keeps verified chunks in memory, and concurrent readers wait for one load: 12 to 20 ms. **Kept.**
- Chunks of 32 KB, or a hash tree, so that the client verifies. Not built. Small chunks mean 64 synced files for each
  2 MB input, and a hash tree means that a digest is no longer a plain SHA-256 that any client can compute. Nodes are
  members of the cluster, and the link is TLS or loopback, so the disk is the only thing to distrust.

## Large blobs

Eight chunks are in flight at once. One node took 1 GiB at 443, 411, 567 and (with TLS) 328 MB/s, while one plain file
with one `fsync`, just before each, went at 205, 530, 235 and 526. The worst ratio is 0.62. Three nodes on that one
disk write three copies, and reached 141 to 294 MB/s. In this test one thread does both ends' encryption, so the TLS
figure should be low. 16 GiB was not tried.

## Collection without clocks

The usual rule, "remove what is unreferenced and older than an hour", fails in three ways. A skewed clock ages every
file at once. Reuse must touch the file durably. And a scheduler that is paused between listing and removing can wait
out any grace. Fencing by election term would cure only the last, and only once the node has heard from the new term.

Instead a node forgets expired graces only when a sweep begins, and obeys only its latest sweep (`SweepGuard`). So a
removal is judged as of a moment before the live list was read, however late it comes. Graces are in memory only. The
price is that a restart gives everything an hour, including dead checkpoint pieces.

Two cases came up while reasoning about changed node lists, before any test:

- Two schedulers with different lists could each remove the copies that the other counts as homes. So a pass first
  protects the chunk on its own homes, and only then removes a stray.
- A listing shows names only, so three damaged homes would justify removing the one good stray. So homes verify first.
  `Repair.KeepsAStrayThatIsTheLastGoodCopy` covers this one.

Each pass lists every chunk on every node, so its cost grows with the store. It has not been measured at millions of
chunks; if it matters, sweep a few shards a pass.

## Faults tried by hand

The unit tests imitate a pause with a socket that never answers, and a full disk with a capacity. Once each, for real:

- Three node processes, one under SIGSTOP. For 100 KB chunks, the worst put took 12 ms and the worst read 54 ms (one
  hedge). After another 400 MB the client had peaked at 90 MB. After SIGCONT, one pass made the 92 skipped copies.
- A 50 MiB tmpfs: the 48th MB was refused with 5 MiB left, and all 47 read back.

Power loss was not tried here.

## The network layer

- Channels share one Asio thread for each process, and one read buffer, so 1,024 idle channels cost no threads.
- The HTTP server has a thread for each connection, since handlers block in long polls anyway. Beast only parses. When
  connections run out, the one that has waited longest for a request goes, so idle strays can't lock users out.
- TLS goes through OpenSSL directly (`Stream`), not Asio's wrapper, so that one class serves channels, HTTP and any
  other non-blocking loop.
- A call that times out with nothing heard on its connection retires that connection, and doesn't close it: other calls
  on it may be long polls.
- A slow run under the address sanitizer found a real fault. A rejected upload kept its share of the server's buffer
  budget while its connection drained, for up to 30 s, so other uploads got 503. The body is now released first.

## When the disk is full

One user's `ls.save` filled the store. Workers that reported it were benched, a cancelled run waited for ever for its last write, and deleting
freed nothing for an hour, since that is how long a put is safe with no reference to it.

| Option | Verdict |
| --- | --- |
| Remove a deleted run's chunks at once | Unsafe. A second run of the same graph puts the same chunks, and may not have recorded them yet. |
| A short grace for all when room is short | A worker can hold an unrecorded output for as long as its other outputs take. The result would lack chunks. |
| Count references | It needs a durable write for each chunk, and a second order beside etcd's. |
| **Graces name their holders, and a hurried pass ends those whose holders have gone** | Built. The scheduler knows the attempts exactly. Requests are cut off by voiding leases, which clients already handle. |

My first design gave uploads only a few seconds. An upload that is too large would then evict its own beginning, and never be refused. So a user's chunks are held until a request has
found them all. The new graces are new values in old requests, which nodes of `266ea1f` take for an hour's.

Half of the reserve went to small chunks. Without that, one user's large values stop every other run's record. What is left: after a node restarts, its old chunks wait for the
attempts of that time, for an hour at most, and a refused upload's chunks stay for a minute.

## The rules of 0.2.0, and why collection is safe

### Writing and reading

A chunk's three **homes** come from rendezvous hashing of its digest with the nodes' names. A node may change its
address and keep its chunks, but not its name.

| Call | What it promises | How it fails |
| --- | --- | --- |
| Put | A majority of the homes have synced the file and its directory. It doesn't wait for the third. | `refused` if a majority can't be had because of full disks, otherwise `unavailable` |
| Read | The bytes match the digest. Homes are asked first, then all other nodes. | `not_found` only if every node says that it has no good copy, otherwise `unavailable` |
| Missing | A chunk that isn't listed is durable on a majority of its homes, and its grace starts again. | `unavailable` if a majority doesn't answer |

- A node hashes a whole chunk before it serves any range of it, and keeps 128 MiB of verified chunks in memory. The
  client hashes whole chunks again. An empty, old or damaged disk can slow a read, and can't falsify it.
- A chunk of 256 KiB or more is sent to two homes. One passes it on to the third when its links have been quiet for 3 s, or
  after 10 s. If either fails, or is overdue, the third gets it at once.
- A request is **overdue** when its node's connection has been quiet for a while: 0.5 s for a put, and for a read 50 ms plus 20 ms a MB. So is
  one that takes four times as long as others lately did. A read then also asks the next node, and that node is asked last for 5 s.
  A coordinator asks its own machine's node first.
- Large chunks bypass the system's file cache, unless the machine has workers.
- A worker awaits at most 8 MiB from each node, which bounds what a node behind a full link must hold.
- A request to one node ends after 20 s, or 4 s if its machine is out of reach. A client leaves at most about 64 MiB
  unanswered on a node. Past that, writes that have their majority skip the node, and repair fills it in.
- With two nodes, a write needs both.
- "Missing" checks names and sizes, not contents. It also lists a chunk that can still be read from a single copy.

Any member may put, read and ask what is missing. Only a coordinator's certificate lets it list chunks, sweep or remove.
A client accepts a node only if its certificate has the node's name, or is a coordinator's.

### When room is short

A node refuses large chunks that would leave less than 2 GiB free, or a tenth of the disk if that is less. Chunks under 256 KiB may
use half of that reserve, so small runs go on, and the rest is etcd's. Checkpoints must also leave as much room as they take.
An attempt whose outputs or saved values are refused fails, and blames no worker. Reading and deleting work on a full disk.

Below twice the reserve, `health` warns, and collection **hurries**. Passes follow each other within a second, and
end a grace as soon as nobody can still rely on it. So deleting a run or an upload frees its room within a few seconds.

| Grace for | Ends, in a hurry | Why that is safe |
| --- | --- | --- |
| An attempt's outputs and saved values | With the attempt | The list of live chunks names every attempt that could still record them. |
| What a request names | After 3 s | The pass voids all leases, so the request looks for its chunks again. |
| An upload under way | Once a request that names it all has been checked, or its user has sent nothing for a minute | The request that names them finds any that are missing. |
| What coordinators write | After a minute | They record it at once, as they do checkpoints. |
| All chunks of a node that restarted | After a minute, with the attempts of that time | As above. |
| Receipts | When the node restarts | The client sends those chunks again. |
| A backup's hold | No sooner | |

### Collection

The scheduler runs a pass of maintenance every 15 s, or less often if a pass is slow and no repair is under way. A pass
begins a **sweep** on every node, then lists the live
chunks, and then tells each node to remove the others. Every put, and every "missing" that finds a chunk, gives the
chunk a **grace**: one minute for checkpoint pieces, two days for the API's receipts, and one hour for everything else. A node removes a chunk only if
the sweep is its latest, and the chunk has had no grace at any time since that sweep began.

This is safe provided that each reference is recorded within the chunk's grace, and the list of live chunks is current:

| Race | Why the chunk stays |
| --- | --- |
| The reference was recorded before the sweep began | It is in the list. |
| It was recorded later, or not yet | The chunk had grace at some time after the sweep began. |
| A deposed scheduler's removal arrives late | The same two cases hold however late it is, and a newer sweep cancels it. |
| The node restarted | No earlier sweep counts, and all its chunks get an hour's grace. |

Checkpoints don't wait for a pass. Their puts carry a **claim**, which the scheduler releases once no durable record
names the checkpoint. A node then removes the chunks that have no other claim, unless it had them before, has been asked
for them without a claim, or has restarted since.

Nothing is collected while a run's or an upload's list of chunks can't be read. The scheduler's log names it; restore
or delete it.

Grace is measured on each node's monotonic clock. No wall clock or file time is used, and no two clocks are compared.

For a backup, `loomsplit hold-store` gives a longer grace to all that is stored at the time, or in
the next two minutes. A node that restarts holds all its chunks for the time that was left.

### Repair

The same pass copies each live chunk to the homes that lack it, those with the fewest copies first, for up to 30 s.
That covers an emptied or rolled-back disk, a node that was away, and a changed list of nodes. A copy on a node that is
no longer a home is removed in a later pass, once all three homes have verified theirs.

A node removes a copy whose hash is wrong, whether a reader or its scrubber finds it, and the next pass replaces it. The
scrubber reads 4 MiB a second, which is 3 days for a TiB. A file that can't be read counts as missing, and stays until
it is replaced.

The scheduler asks each node four times a second whether it is there, and starts a pass as soon as one returns. A pass
that reaches all nodes and leaves nothing to copy tells them so, and what was lost.
`loomsplit await-repair` makes them forget that, which calls for a new pass, and waits.

A node that is down still counts as a home, so its chunks have two copies until it returns or leaves the list. Remove
one node from the list at a time, and let repair finish in between.
