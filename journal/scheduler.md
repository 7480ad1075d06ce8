# The scheduler

*Superseded in part: its reservations by [moves.md](moves.md), its order of logged values by [failure-order.md](failure-order.md), and its restarts under a new scheduler by [adoption.md](adoption.md).*

All figures are from one 32-core machine that was busy with compilers and tests (load average 70 to 160), so they
are pessimistic and noisy. Where an option below has no numbers, it was reasoned about and not built.

## How answers become durable and current

The scheduler must never acknowledge or show what etcd doesn't hold, and a deposed one must not say "no such run".

| Option | Why not |
| --- | --- |
| A transaction for each change, with memory updated afterwards | Every step becomes asynchronous, and a burst of 1,000 is 1,000 syncs. |
| Answer reads from memory under a lease | Safety would rest on clocks, and a paused process doesn't know that its lease is over. |
| **Change memory at once; hold every answer for the next fenced transaction** | Chosen. |

There is one transaction in flight, and all that gathers meanwhile goes in the next. A read costs a share of one
read-only transaction. In the unit test, 1,000 submissions take 2 commits. If a plan is cached, the submission and the
first attempt's number can share a commit.

Two traps:

- **A write whose answer is lost** may land later, after a newer write of the same term, and the fence doesn't stop that.
  Standing down would restart every run. So each write compares and replaces a sequence key with a random token. A
  repeat then either succeeds, or fails and finds its own token.
- **A transaction with a comparison and no operations is answered by one etcd member alone.** The scheduler's check
  includes a read for that reason. The election's own check had none, and it showed: with two of three coordinators
  paused for 25 s the scheduler kept its place and its workers kept running, although no client got an answer from it.
  In a trial with a read added to that check it stood down, and the run was iterating 0.8 s after the others were woken.

## Reservations against shares

First try: the first user whose turn came with no room kept the reservation until their run started. The test of shares
of 1 and 3 then gave 51 and 49 runs. The reservation was chosen just after the other user had started, when that user
looked heaviest, so the two alternated. Starvation only comes from narrower runs, so now only those are held off, and
the test gives 75 to within its tolerance of 4.

A reservation is one phantom slot and its memory on each worker, not the whole worker. Holding whole workers would idle
the second slot for as long as the longest run ahead.

Preemption would also start a small run within a second, but would throw away up to a checkpoint interval on up to 256
workers. One extra slot for small runs of idle users costs nothing when unused.

## Logged values

I first meant to drop repeats with one high-water mark for each name. Reading the executor showed that it logs when a
task runs, and iterations in flight can overtake one another, so the mark would drop late values. The scheduler now holds
a value until no earlier one can come: it is the direct successor of the last, or enough later steps have been seen that
its worker must have retired all before it, or a checkpoint covers it. Logging at retirement in the executor would be
simpler and would show rare values sooner. It would hold the values' buffers longer.

Only durable entries are shown, so one integer is a cursor that survives a change of scheduler.

## Whom to blame

A complaint about a peer isn't acted on at once, since the first to complain may be the deaf one. The scheduler listens
for one more heartbeat period, and then leaves out a greedy vertex cover of the complaints. A cut between machines is
taken to part the machines: with 16 workers on each there are 256 pairs, and finding each costs 3.5 s.

The first version dropped a checkpoint whenever a worker couldn't read it. On review, an outage of the store during a
restart would have used up the checkpoint and its fallback in two attempts, and with them hours of work. The scheduler
now first checks that it can use the store itself.

## Measurements

`ninja -C build/release scheduler_bench && build/release/scheduler_bench` runs a real coordinator, etcd and store with
1,024 scripted workers in the same process, whose own cost is included. Three runs:

| Case | Result |
| --- | --- |
| 16 runs of 64 workers, checkpoints every 2 s | 0.10 to 0.14 cores; no worker was lost in the one run where I read that count |
| 1,000 submissions from 50 threads, without HTTP | p50 26 to 44 ms, p99 86 to 91 ms |
| Another user's small run during that burst | Left the queue within 0.11 s; ended within 1.3 s |
| Runs of 4 workers from 3,000 users and 250 clients | 500 to 750 runs a second |

The small run's time after leaving the queue is, I believe, spent behind the burst's 64,000 start messages on the one
network thread, which the scripted workers share. I didn't confirm that.

The heap grew by 5 KiB a run, and I suspected a leak. Destroying the parts one by one after 4,000 runs gave 4.5 MiB to the
coordinator and 18 MiB to the storage node, which has a read cache of up to 128 MiB. So the coordinator takes about
1 KiB for each retained run, and levels off only when retention starts: about 150 MiB for seven days of
20,000 runs.

With real workers, `tidewell` on 64:

| Case | Result |
| --- | --- |
| Submit to result, less execution: a new graph | 0.46 s, of which 0.26 s compiling (one run) |
| The same for a graph seen before | 0.02 to 0.07 s (three runs) |
| Iterating again after a worker is killed, paused | 0.48 s, 3.1 s (one each) |

With three coordinators and a small graph, after the scheduler's processes were killed the run was iterating again in 0.8
to 2.0 s (the supervisor restarts them), and after they were paused in 3.5 to 3.7 s. A pause of 1.5 s cost no attempt.

[scale.md](scale.md) has `runs_per_worker`, etcd's size and elections with many records, with real workers.

## What grew with the cluster

Reading for work that grows with the queue or the cluster, I expected the pass over waiting users to be the worst. It was
the mildest. These are processor times with the unit tests' scripted world, whose own cost is included, from one run each
on a busy machine:

| Case | Before | After | Cause |
| --- | --- | --- | --- |
| 1,024 machines of one worker, in four runs, each complain of a peer | 28.7 s | 0.09 s | The vertex cover was worked out again for each complaint. |
| A tick while those cuts are remembered | 77 ms | 0.2 ms | And again in each tick. Now only when the open cuts change. |
| Listing the running runs among 200,000 records, as the web page keeps doing | 27 ms | 0.002 ms | It scanned all records. Running runs now have an index. |
| A run of 64 ends and the next starts, with 20,000 queued by 3,000 users on 1,024 workers | 15 ms | 9 ms | A graph that was in the cache asked for a second pass. |

A pass still visits each waiting user: 4 ms for 3,000. I left that. It is what keeps each user's reason for waiting
current, events that arrive together share a pass, and 20,000 runs a day need about one pass in two seconds.

## Whose counts a status shows

An attempt's number went into the record at once, but the attempt itself was made only once that was durable. In between,
a status paired the new number with the last attempt's report. The first idea was to give a reason for waiting in that
phase. But every answer waits for the same commit, so the attempt has begun by the time that anyone reads it. The attempt
is now made with its number, and started later. A new scheduler had the same fault in another form: it showed the last
report that had been stored, which could be several attempts old.

## Why an old scheduler or worker can change nothing

- Each attempt's number is durable before any worker hears of it. Messages of any other attempt are dropped.
  Only that attempt can be adopted, and not once its end is on record.
- Each write to etcd is a transaction that fails once another scheduler is elected. It also replaces a sequence key, so a
  write that is repeated after a lost answer takes effect once, and never after a later write.
- Each answer, even "there is no such run", waits for such a transaction that began after the answer was made.
- A run succeeds in one such transaction, after its outputs are durable and all trip-count digests agree.

## Workers that are cut from each other

If two workers reach the scheduler but not each other, one of them sits out: the one that is cut off from the most
others, or in a tie the one complained of. If they are on different machines, that whole machine sits out, since finding
its bad pairs one by one would cost an attempt each. It is tried again after 30 s. Each try that fails doubles that, up
to 10 minutes. A worker that can't reach the store, when the scheduler can, also sits out for 30 s.

For several seconds after a cut ends, a run that is given the returning machine may lose one more attempt.
