# A worker's folder could read any chunk whose hash it knew

- **Found by** an independent tester (a model), by reading. It has no script.
- **Showed as** an upload that was read with the folder of a machine that never joined. By reading, two more ways: a node told any member whether it had a chunk, and a worker could name a known hash as its output or checkpoint, and so have it read for it.
- **Cause.** The hash was all that a node or the scheduler asked for, and a hash can be guessed from likely contents.
- **Fix.** A chunk has a seal: 63 bits of an HMAC under a key in `stores/roster`, which nodes get with their [admission](missing_disks_that_go_unnoticed.md). A worker gets seals in its orders, and from a node for what it puts.
  A node reads or keeps a chunk for it only with the seal, and the scheduler takes a report that names a chunk without one for a failure. Claims of checkpoints' copies in memory were checked already, by the marks of their keepers.
- **Rolling.** Seals follow a request, where release 0.2.0 ignores them. Nodes get the key once most coordinators have the new build, and reports are checked once all nodes have it.
- **Tests.** `test_a_workers_folder_learns_nothing_of_a_chunk_from_its_hash`, `SealedBlobs.*`.
- **Cost.** An HMAC and 8 bytes for each chunk in an order, a read, a put and a report. A node that has started serves workers no read until it is admitted. At the end of a rolling upgrade, an attempt that stored a chunk just before the nodes had the key is made again.
- **Left.** A seal doesn't expire, so a worker can read again what its runs once named, while that is stored. That is whole chunks, of which it may have needed only a part. A worker beside a storage node has that machine's folder and files. `loomsplit up` has one user, and no seals.
- **Lost.** Grants that the scheduler sends to the nodes would cost each attempt a round trip, and be forgotten at a restart.
