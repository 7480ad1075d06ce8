# Large chunks in the site's own store

On 64 machines, inputs loaded at 0.75 GB/s and outputs were stored at 0.38, since every byte passed through three storage nodes. Sites of that size have a parallel file system or an S3 server. But those can't run
our code, and the store's safety lives in the nodes: grace, claims, holds, seals, and a removal that is refused when it comes late.

## Who decides what exists

Only the last was built.

| Option | Verdict |
| --- | --- |
| Objects named by their digest, collected by listing and age | S3 can't fence a deletion. One that is delayed removes the same chunk when it has been stored again. Ages need right clocks, and a worker could overwrite another's chunk. |
| A location in every `ChunkRef` | Every stored record and the API would change, and equal chunks would no longer be found. |
| An index in etcd | A TiB is 262,144 entries, and each checkpoint would rewrite its share. |
| **A node's copy is a pointer to an object with a name of its own** | Chosen. Everything that dealt in copies is unchanged, so are quotas and records, and old chunks stay where they are. |

It costs two round trips and three small synced files for each 4 MiB written, and one round trip for each read. The nodes still list every chunk in each pass.

## When an object may go

A pointer can travel: repair copies it, and a writer of equal bytes takes it over. So asking each node in turn can miss one that moves from a node not yet asked to one already asked. `SiteGuard` closes that
with reservations, in `SweepGuard`'s order. `site_guard_test.cpp` runs 3,000 seeded orders of writers, sweepers and restarts, and finds a loss for each of four rules when it is left out.

My first rule reserved only new names, and I thought a majority enough. It kept every confirmed write, but could leave a pointer to an object that was about to be deleted, for a later writer to trust.
Sweeping with one node down lost too: writers who race leave different objects on different nodes, so two outages in turn could delete both.

A pointer whose object is missing counts as no copy, but stays. Dropping it, as a damaged chunk is dropped, would turn a restore that is half done into a loss: the sweep would delete each object as it came back.

A node first confirmed a pointer to an upload by the pointer's own file, or else by the object's size. So an array that was sent again over a deleted or damaged object was acknowledged, and its run lost attempt after attempt.
Asking for the size wasn't enough either, and a large upload's later chunks weren't asked about once half a second had passed. Now an upload asks for every object's version, 32 at a time: its ETag, or a file's time of change.
An object is hashed, or sent again, unless that version is known to be good. Workers' writes aren't charged that.

[judging-objects.md](judging-objects.md) has what these rules still missed.

## What a worker may read

A node gives a chunk's seal to whoever puts it, and here it sees no bytes. A digest alone would then open any chunk.

| Proof that the writer has the bytes | Verdict |
| --- | --- |
| A node reads the object | All bytes pass through three nodes again. |
| A signed `x-amz-checksum-sha256` | Not every server checks it, no folder does, and it hashes each byte twice. |
| **The state of SHA-256 before its last block** | Chosen. It falls out of the one pass of hashing, and is checked in a microsecond. |

It doesn't prove that the object holds those bytes. So a writer that finds a pointer reads and compares, in place of writing, and a node that is offered a second object reads its own first.
**Left:** a hostile worker can still spoil an object that a worker wrote: its own while the URL lasts, and in a folder any whose name it knows. That loses data, but gives no wrong value. [Since mended](bugs/workers_reach_others_objects.md).

## Parts of chunks

Only a whole chunk can be verified. A worker that needs 256 KiB or more reads all of it, at most 16 times too much. For less, a node reads it once and serves many. Hashes for blocks would allow ranged reads,
but not the strided ones that columns need.

## What it assumes of S3

The first and last agree with the reference of `PutObject` and `GetObject`.

- A confirmed PUT is whole, can be read at once, and is durable by the admin's word. Nothing is overwritten, so servers that are consistent only for new objects will do.
- A listing may lag or leave objects out. That only delays deletion, since absence is confirmed by a GET, beside the label.
- A signed URL can be used again until it expires. A late PUT then makes garbage, which the next sweep finds.
- Without the right to list, a missing key is answered with 403. That counts as an outage, never as a loss.

It was tested with MinIO and local folders, not with NFS, Lustre or Amazon's service.
