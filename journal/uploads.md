# Uploads: shared chunks, separate users

## The problem

The store names chunks by their hashes, so a second run needs no upload. But a hash must not be a key to the data: if a
submission could name any chunk, a user who learnt a hash could run the identity graph on it. Even the answer "you
needn't upload this" tells them that someone else has that input. The rule has to hold across coordinators, which share
only etcd and the store, and across client processes.

## Options

Only the last was built at first; [scale.md](scale.md) tells why marker chunks replaced it. The others were turned down on paper.

| Option | Why not |
| --- | --- |
| A keyed receipt for each chunk, kept by the client | No state in the cluster. But both clients need a cache on disk, and a batch job on a fresh machine uploads 16 GiB again. |
| Proof that the client has the bytes | The server must read every chunk to check it, and skipping the upload still shows that someone else has it. |
| A marker chunk in the store, named by a keyed hash | No load on etcd. But it doubles the synced files, and markers are collected after an hour unless every run keeps them. |
| **A key in etcd for each user and chunk** | Chosen. Clients keep nothing. |

The keys share a lease that is replaced every 6 hours and lasts 54, so their number levels off. Forgetting one costs only
an upload. Each key also says whether the chunk holds only 0 and 1, which the server sees as it passes. So a submission
checks its boolean inputs without reading them.

There is no separate call to ask what is missing. The submission is the question: it is either accepted, or answered
with the hashes to send. A run that was seen before takes one round trip to submit, and a small new one takes three.

## Measurements

All on one shared machine of 32 cores with a load average from 39 to 139, one coordinator, from Python. They are rough.

- What ownership costs (medians): a request that touches nothing, 0.3 ms; one that looks up 3 chunks in etcd, 2.0 ms; one
  that looks up 4,096, which is 16 GiB, 280 ms.
- `tidewell` on 64 workers, cut to two inner iterations, from `submit` to the arrays: 0.50 s the first time, then 0.076 to
  0.096 s, of which `submit` was 0.011 to 0.017 s. Each request for result data then asked the coordinator for the
  outputs again, which took about 4 ms, so the API now remembers them.
- 1,000 small submissions in a row: 10 ms at the median and 18 ms at p99; with a new input each, 18 and 28 ms. As one
  sweep: 1.5 s.
- 16 GiB with 8 requests at a time: 42 s, and 4.4 s the second time, with nothing sent. The peak memory was
  138 MiB in the coordinator and 268 MiB in the storage node. Reading it back took 77 s.

Uploading 2 GiB, in MiB/s, against one plain write with a final `fsync`, in three rounds:

| Plain write | 8 at a time | 16 | 32 |
| --- | --- | --- | --- |
| 266 | 213 | 240 | 268 |
| 286 | 213 | 280 | 341 |
| 252 | 278 | 417 | 479 |

In one other trial the plain write made 1,190 MiB/s and the upload, 8 at a time, 296. So "half the disk's speed" needs
a quiet machine to settle. That upload took 17 s of processor time over four processes, and each byte is hashed
three times (client, coordinator, storage node). The clients use 16:
with 32, each request of a slow link would take twice as long.

## Wrong guesses in the clients

- A client kept to a coordinator only after an answer of 200. The 409 that asks for chunks didn't count, so a new
  submission waited for a silent coordinator twice: 6 s, where it now takes 3.
- Patience first doubled with each round. With three URLs and 25 s in all, no request would ever have got more than 6 s, too
  little for a chunk on a slow link. It now grows fourfold, and later rounds add time for the bytes. This was worked out,
  not seen.
