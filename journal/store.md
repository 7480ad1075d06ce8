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
