# Ten times the load

"Quiet" is an idle 32-core machine; "busy" is a like one at a load average of 40 to 110. Each figure is one run.
docs/capacity.md has the commands.

## What broke first

**1,024 real workers: false failures.** Busy, 392 workers "went silent" in one 20 s run. Scripted workers had never shown
it. The scheduler already discounted its own pauses, but one network thread reads all heartbeats, and I believe that it
was starved among a thousand runnable processes. A probe now queues behind the ready sockets, and the scheduler's clock stops
while it is over 0.5 s late. The next busy run lost none. That is weak evidence: quiet, neither version lost any. If that
thread starves for 3 s, workers still give up on the scheduler. Lowering compute threads' priority is the untried next step.

**An election with many records.** Busy, 50,000 records took 2.5 to 3.1 s from the kill to a new result, so the default
200,000 would have passed the promised 10 s. Pages were read one after another, each by a limit, for which etcd 3.4 as far
as I know walks all later keys. They are now bounded by id and read 8 at a time: 0.95 s with 100,000, but quiet, so the two
don't compare exactly. Loading unfinished runs first would be quicker still, but submissions need every key.

**A storage node held the inputs after all.** With 4 GiB of inputs its peak was 3.9 GiB: 64 workers each asked for 8 chunks,
and every thread's arena kept its peak. With 2 reads at once and 4 arenas it is 1.1 GiB, and 1.2 GiB for 16 GiB. Loading
took 6.9 and 8.1 s before, and 8.3 and 6.1 after. The same arenas took the scheduler from 252 to 166 MiB in `mixed`.

**etcd grew with uploads.** It had a key for each user and chunk, kept for 54 hours whatever the retention, so one user's
tiny chunks could have filled its quota and stopped the cluster. Receipts in the store replace them; a grace of two days
answers the objection in uploads.md. They cost a second synced file. Small inputs now travel in the submission. The burst's
p50 went from 28 to 20 ms, but its p99 from 62 to 84, so that is no clear gain in the tail. The old design is at c87d67f.

**Results expired before they were fetched.** With `max_ended_runs=2000`, busy, 1,183 runs were gone before their sweeps'
clients reached them. That is the setting doing its job, and the reason that the figures use 5,000. One heavy user could
shorten everyone's retention that way, so the bound now refuses that user's runs instead; see [assumptions.md](assumptions.md).

## How many runs should share a worker

Wrong guess: with short runs, throughput only rose up to 8 at once (2.5x), so I made 8 the default. Full `tidewell` then
gave 1.20x, 1.30x, 0.71x and 0.29x for 2, 4, 8 and 16, and the burst's p99 missed its target. I didn't find the cause then
([sharing.md](sharing.md) has it). Past 4,
runs last long enough to take checkpoints, and their buffers crowd the caches. So one machine gets 3 slots, between the two
good measurements. Several machines get 8, by reasoning only: with a round trip of 2 ms an iteration computes for a few percent
of its time, and 4x needs more than 4 slots. The kernel here has no netem, so I couldn't try that on one machine.

Both were followed up: [sharing.md](sharing.md) has the cause, and [light-runs.md](light-runs.md) the figures on several machines.

## The quota

Exact accounting needs a count of references for each user and chunk, in etcd. The collector already lists what is live, so
it sums that by user. The price is a lag of one pass, and that chunks which nothing refers to are free for their hour.

## What would limit 10,000 workers, on paper

| Limit | Estimate | Remedy |
| --- | --- | --- |
| One network thread | The coordinator used 0.45 cores for 1,024 workers starting 22 runs of 64 a second. Ten times that is 4.5 cores, and the share of one thread (40,000 heartbeats and some 40,000 starts, results and ends a second) would fill it. **This comes first.** | One connection for each machine, and several loops. |
| Admission | Each pass copies and scans all workers: perhaps 1 ms, at over 400 passes a second. | Keep free slots indexed by machine. |
| Synced files | Short runs stop at 250 a second with one store and 125 with three on one disk, with most cores idle. I suspect the syncs. Checkpoints would write 5,000 files a second, three times. | More storage nodes; pack small chunks into a log. |
| An election | 10,000 TLS handshakes on one thread, at about 1 ms each, pass the 10 s allowed. Then every run restarts, and every plan is compiled again. | Let attempts outlive a scheduler; keep plans in the store. |
| Failures | At one failure a worker a month, one comes every 4 minutes, and restarts up to 8 runs. | None needed. |
| Retention | At 200,000 runs a day, `max_ended_runs` keeps one day. Seven would be 1.7 GiB in the scheduler, and elections of over 10 s. | Move ended runs to the store. |

Iterations don't enter into it: a run has at most 256 workers, and no coordinator is on its path.

## One machine, more workers

`scaling --seconds 1` on 32 cores, with 8 slots. The iteration's time includes the run's set-up.

| Workers | One run: µs an iteration | Cores busy | Runs at once, on 256 workers | Runs an hour | Cores busy |
| --- | --- | --- | --- | --- | --- |
| 8 | 152 | 6.3 | 64 | 13,321 | 29.1 |
| 16 | 119 | 11.2 | 32 | 11,376 | 27.7 |
| 32 | 102 | 19.9 | 16 | 10,667 | 30.3 |
| 64 | 162 | 22.7 | 8 | 13,110 | 30.7 |
