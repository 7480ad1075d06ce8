# What an acknowledgement waits for, and what a coordinator keeps

Three things were unexplained: `burst` was acknowledged in 100 ms at p99, `mixed` in 2.6 s, and the scheduler's memory
crept. Unless it says "quiet", a figure is from a 32-core machine that others kept at a load average of 40 to 100, so
only large differences mean anything. The phases come from timers that I put into the server for the purpose.

## The burst

| Phase of one submission, in ms | p50 | p99 |
| --- | --- | --- |
| Seen by the client | 35 | 91 |
| Inside the server | 33 | 86 |
| Asking the store for the receipts, then for the graph's chunks | 9.4 | 55 |
| Storing the three small inputs | 10.8 | 33 |
| The scheduler: the commit under way, then its own | 10.2 | 30 |
| (One commit, of three submissions on average) | 3.7 | 16 |

So it was neither the Python generator, nor etcd, nor the scheduler's thread, which was a tenth busy. Two thirds went to
the store, mostly for chunks that the same user had named a millisecond before. With all workers drained the same burst
took 8 to 10 ms at p50: the rest is threads waiting for a core that a worker has, at every hop. And 16 of the 1,000
submissions are a client's first, which is more than 1%. Those often set the p99.

| Option | Result | |
| --- | --- | --- |
| Remember for 2 s which chunks the store confirmed for a user | Quiet, four runs each: p99 from 105 ms (92 to 121) to 80 (64 to 91), p50 from 33 to 24. With three coordinators, once, busy: p50 from 53 to 24. | Kept |
| One request fetches the receipts' secret for all | Sixteen first requests each made their own call, of 15 to 20 ms. I have no separate figure for the gain. | Kept |
| The store makes its 256 directories at its start, and its client wakes one thread (below) | A new store made each under a lock, with a sync. Three runs each: p99 from 57, 67 and 64 ms to 44, 47 and 52. | Kept |
| Workers at `nice 10` | p50 20 ms against 22 and 25; p99 53 and 115 | No gain |
| Workers under `SCHED_IDLE` | p50 from 19 ms to 10, and p99 from 47 to 38 | Not kept: any other program on the machine could starve a worker into silence. |
| Remember tokens | Not built. For a revocation to count at once, it would have to wait out the memory. | |

The memory is safe because a confirmation starts an hour's grace, and 2 s is less than a slow request may take between its
own check and its commit. It is by user, so that its speed shows nothing of others' data. A coordinator whose clock stops
for an hour within those 2 s could accept a run whose graph has been collected. That run would fail, and say why.

**Round trips in a row**, with three coordinators and tokens. These are counted, not measured. etcd takes two where the
member that is asked doesn't lead it.

| Step | Before | Now |
| --- | --- | --- |
| The client's request | 1 | 1 |
| The token, from etcd | 1 or 2 | 1 or 2 |
| Receipts, then chunks | 2 | 0, and 2 once in 2 s |
| New small inputs, with two syncs | 1 | 1 |
| To the scheduler | 0 or 1 | 0 or 1 |
| The commit under way, then its own, with a sync each | 1 to 4 | 1 to 4 |
| **At 2.5 ms each** | 15 to 28 ms | 10 to 23 ms |
| Each input that is an upload's handle | 2 to 4, for every run of a sweep | 1 or 2, once a request |

A client's first submission of a new graph also connects, is told to upload, and uploads: 13 to 21 round trips, or 33 to
53 ms.

## Mixed traffic

My guess was the full queue. It was the store's client. A call that touches no disk took 170 ms, while all 64 threads of the
storage node were idle and 244 of the coordinator's waited for it. They shared one condition variable, so the network
thread woke them all for each answer, and then queued behind them for the lock. The "suspected syncs" of
[scale.md](scale.md) may have been this too. One run each of `mixed --runs 5000 --set retention=20`:

| | Runs a second | Acknowledged: p50, p99 |
| --- | --- | --- |
| Before | 122 | 1.22 s, 2.78 s |
| With the 2 s memory | 154 | 0.84 s, 1.84 s |
| And a condition variable for each inquiry | 426 | 0.33 s, 0.83 s |

With 80,000 runs the last made 558 a second, and 0.72 s at p99, with 29 of the 32 cores busy.

## Memory

`mallinfo2` and the count of threads split 162 MiB into 87 in use, 19 freed but kept, and 56 outside the heap, with 640
threads: one for each connection. To tell a leak from load, I played rounds of 10,000 runs and measured once all had expired.

| MiB in use after round | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 7 | 11 | 15 | 18 |
| Now | 7 | 5 | 8 | 6 |

The 400 bytes a run were a bounded cache filling: the lists of results' chunks, with room for 55,000 runs. It also went on
serving deleted runs' data. Those lists now last 2 s.

The rest was fragmentation: as a long run ended, 33 MiB were in use and 140 freed but kept. A coordinator now calls
`malloc_trim` every 10 s. These are the medians, in MiB, of each eighth of the samples of `mixed --workers 64 --set
retention=20`, both with the store client's fix:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No trimming, 250,000 runs in 833 s: in use | 62 | 79 | 88 | 94 | 96 | 92 | 100 | 103 |
| resident | 134 | 162 | 190 | 214 | 230 | 224 | 216 | 226 |
| Trimming, 200,000 runs in 564 s: in use | 58 | 68 | 79 | 81 | 87 | 94 | 96 | 88 |
| resident | 122 | 139 | 163 | 167 | 172 | 184 | 196 | 189 |

So it takes some minutes to level off, and 105 s could never have shown it. The highest samples still rose, to 300 MiB
without trimming and 244 with. They are brief, and one was a single block of 32 MiB. I take them for the passes over the store,
which list all its chunks and so would grow for the hour that a chunk is kept. I didn't confirm that, or run for an hour.

## etcd's quota

etcd's maintenance guide says that compacted space is used again, and that the file grows only when the part in use is close
to it. That fits: with 250,000 runs passing through, the file stayed at 29.6 MiB over the last five eighths. So the lack of
defragmentation can't stop the cluster, and defragmenting blocks a member. I left it out.

What is in use could reach the quota, though. Each of 3,000 users may keep 10,000 arrays, at some 500 bytes each. Ended
runs are bounded at about twice `max_ended_runs`, but a failed one's message can have over 8 KiB. The alarm then stays until
someone clears it, and since an election is a write, nobody could even delete. So no new array is taken at 2 GiB in use, and no
new run at 6 GiB. Both limits lift by themselves. The tests use small limits: I never filled 8 GiB.

## On separate machines

Three coordinators of 4 cores, with tokens and TLS, and a round trip of about 3 ms. `burst` missed both targets: acknowledgements took
0.10 and 0.29 s at p99, and the other user's small run 1.4 and 1.5 s. Those runs had queued for under 4 ms. They were
slow for just the two seconds in which the flood's 16 clients each opened 32 connections to fetch their results.

| Guess | Test | Result |
| --- | --- | --- |
| The small runs wait for a slot | Their `seconds.queued` | No |
| Their client shares Python's lock with the flood's threads | A process for each client | No: 2.6 and 3.0 s. Dropped. |
| Each request asks etcd about its token, and beyond 32 at once over a new connection | The coordinator had opened 2,781 connections | True, and mended: 88 in a burst. But the p99s were no better. |
| The 512 handshakes themselves | A profile, and 1,000 handshakes in a row | 3.3 ms of processor each, three quarters of it in P-384, which these machines' OpenSSL settings prefer. With the requests they fill the coordinator's 4 cores. |

A token is now trusted for 250 ms, and revoking it waits that out, so it still counts from its answer. The median acknowledgement
was 43 to 49 ms before, 43 to 56 just after, and 34 to 42 half an hour later. That is drift, so the gain is only in connections.

I left the choice of curve to the system's settings. With `--collectors 2` the burst meets both targets, except as a
new cluster's first load. Untried: having clients start at a random coordinator, since all now ask the first, which also limits `mixed`.

## Thirteen minutes of it

Peak memory still rose over eight minutes of `mixed`, so I sampled a longer one each second: `--workers 64 --set retention=20 --runs 600000`
at `4d67e39`, on a quiet machine. I stopped it after 780 s, so its answers weren't checked. These are median MiB for each 65 s after the first.

| | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| etcd | 209 | 323 | 390 | 493 | 432 | 349 | 435 | 391 | 371 | 463 | 382 |
| The coordinator | 167 | 203 | 208 | 218 | 219 | 279 | 243 | 259 | 265 | 264 | 275 |
| The store | 169 | 188 | 189 | 212 | 214 | 255 | 255 | 255 | 296 | 299 | 299 |

etcd is level, with a highest sample of 572. The coordinator isn't, so "it levels off" above was said too soon. Its lowest samples
rise too. A pass over the store holds every chunk's digest, and the store keeps each chunk for an hour, so both should grow for that
hour. That is still a guess. An hour's run would settle it, and a pass that takes one shard at a time would remove it.

heaptrack then followed a slower `mixed` (8 workers, `retention=10`, about 90 runs a second) for 440 s. Between passes the live heap
stayed at 7 to 11 MB, of which remembered answers were under 2. At its peak of 16.6 MB, the largest part was a pass's list of chunks,
with 4.4. A run left 2.3 files in the store, and a pass held each digest twice, in vectors that double. At 425 runs a second that makes 4 to
7 MiB a minute, which fits. A pass now takes 100,000 digests at a time, and keeps only those of live chunks. The thirteen minutes haven't
been repeated since. The store's own growth is another matter, and remains.
