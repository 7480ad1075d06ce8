# A small run is cheap

**Problem.** A loop of three steps on 128 numbers cost three coordinators 35 ms of processor time at saturation, and 1 ms on its worker.

Unless they say quiet, figures are from a machine that others kept busy, so they are a guide, and only those taken by turns compare. Three coordinators shared two cores. The workers and the clients shared a third.
48 callers each submitted a run with a new input and checked its result, as 300 Zipf users with tokens. The counts come from etcd's and the API's metrics.

## What one run did

| For each run, over all three | Before | Now | The least |
| --- | --- | --- | --- |
| Transactions that an etcd member is asked, with one worker | 7.0 | 2.4 | A share of three commits |
| Syncs of etcd's logs, with four workers | 1.1 | 0.5 | The same share |
| HTTP requests, once a client has its graph and lease there | 4 | 2 | 2 |
| Replies that wait for a round of the scheduler's with etcd | 4 | 2 | 2 |
| Files in the store: input, output and report, three times | 9, with two syncs each | The same | A share of one append on each node |
| TLS handshakes | 0.5 | 0.5 | One for each client: these runs lasted 8 s |

**Wrong guess: that commits weren't shared.** They were, and so are the scheduler's reads. Five of the seven transactions only checked tokens.
A token was trusted for 250 ms, which helps a burst but not a user who calls once a second. Each check then read two keys in turn, each from two members, and a request through etcd's JSON gateway costs about 2 ms.

## What changed

| Change | What it gains by itself |
| --- | --- |
| One key changes with any user or token. A coordinator reads it every 250 ms at most, and keeps what it knows while that stays. | With the next two rows, 4.7 transactions fewer. By their rates, this row has about 4.1. |
| Followers poll the election every 250 ms while beats come, and no longer every 100. Stores that serve are looked at as rarely. | 24 transactions a second. An idle cluster went from 0.39 cores to 0.28, with the last row. |
| A commit is confirmed by its random token alone, from members' own copies. It was read back whole, after a round of the leader's. | A fifth of the bytes that etcd is sent. It wasn't timed apart. |
| A receipt for a small chunk is remembered for five minutes. | Three calls to the store, for a user who last came over 2 s ago. It wasn't timed apart. |
| `?result=1` sends a small result with its status. | Two requests, two rounds and a read of the store. Its processor time was lost in the noise. |
| The keeper no longer goes through all of etcd's descriptors 40 times a second. | 0.06 cores |

| By turns, with four workers | Runs a second | Processor ms a run | etcd | The store | The coordinator | The supervisor |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 40 | 47.6 | 17.2 | 13.8 | 13.5 | 2.9 |
| Now | 106 | 17.8 | 4.1 | 7.6 | 5.3 | 0.7 |

That is one run of each. On a quiet machine the coordinators had three cores, and each of four workers one. These are their processor ms a run, in three turns, with every answer checked.

| Quiet | Before | Now |
| --- | --- | --- |
| A new cluster's second 10 s, with one core for the clients | 22.9, 20.2, 21.3 | 11.9, 12.6, 11.9 |
| Runs a second then | 120, 134, 129 | 239, 220, 237 |
| With three cores, and so up to three times the connections | 22.1, 23.3, 22.8 | 11.8, 13.4, 13.9 |
| Its first 10 s, with one core | 25.2, 34.0, 27.8 | 18.7, 21.4, 17.6 |
| With three | 23.7, 34.9, 31.6 | 21.3, 24.3, 19.6 |

So a warm cluster is about at the target of 12 ms, with the store 5.3, the coordinator 3.7 and etcd 2.7. **A new one misses it.** Each user then also connects, uploads the graph and has a token read, but I didn't profile that stage.

A lone caller's milliseconds from submission to result, with all machines on three cores. Each cell has two rounds' medians of 150, by turns.

| Voters | 0.4.1 | With a majority's confirmation | Now |
| --- | --- | --- | --- |
| 4 | 46, 47 | 54, 46 | 28, 30 |
| 6 | | 98, 90 | 64, 72 |

**What it costs.** A successor notices a scheduler's silence or resignation up to 150 ms later. A token's first use takes one more read. Every user's request now needs the records of that version and of the election to be legible.

**Why the version is safe.** The scheduler writes it in the transaction that changes the user, and `recover` writes it too. A revocation still waits out the 250 ms. Release 0.4.1 doesn't write it, so it counts only within one term of a scheduler of the same build.

## Slow runs with no fault

With one worker, the slowest runs took 2 to 4 s, and all four that I looked at were the busiest user's. Each was acknowledged within 0.25 s, and then queued for 3.8 s, while others' passed in 0.1.
A slot is held through two commits and two writes to the store, so there is a queue even though the worker idles, and fair turns put that user last. With four workers the slowest took 1.3 s.

## The scheduler's death

At 30 small runs a second, with no large ones, the loss of the scheduler's machine gave a p99 of 5.3 s and a most of 5.9. That is one run. The election waits 3 s, and a client waits as long for a silent coordinator, beyond its poll of 2 s.
So the API, etcd and the election don't explain 20 s under a load of large runs, and I left their limits alone.

## Not kept

| Option | Why not |
| --- | --- |
| `GOGC=400` for etcd | Its share of the time was the same. |
| Keep a small report in the run's record | By reasoning: 1.1 KB for each of 200,000 ended runs, which a new scheduler must read. |
| Trust a token for longer | By reasoning: a revocation would wait as long, and a coordinator of 0.4.1 wouldn't. |
| Pace commits | By reasoning: at saturation they already come 18 ms apart, and a wait would hold slots longer. |

## Next

- The store is now the largest part. A file costs 0.6 to 0.8 ms, of which a third is its two syncs and its name. On ext4 without a journal it costs 1.3 after many deletions, as the search for an inode passes over those just freed.
  A log of small chunks would share all that, but is a new format, with compaction.
- Reports that are written together could share a chunk, as a sweep's submissions do. I reckon 1.4 ms a run. A deleted run's report would then stay on disk with its neighbours'.
- gRPC in place of the gateway, which parses each request twice and encrypts it twice.
- Six voters that share one core with three busy loops didn't serve within 50 s, before these changes or after. In a like case every call to etcd timed out. A call that is given up closes its connection, so I suspect the handshakes that follow.
