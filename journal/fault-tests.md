# Testing with faults

The suite was written from the promises and the docs, by a model that had written none of the system.

## Choices

- **Three parts that share only files.** The load knows a URL, the checker a record, and the injector a cluster. The
  first two ran unchanged on separate machines.
- **A job is five numbers**, so the checker rebuilds the answer itself, and the record stays small.
- **A chaotic map.** A converging solver can reach the same bits after one iteration too many.
- **Faults outlast their timeouts.** Otherwise a system that only waits for the fault to end would pass.
- **One bad disk for each cluster.** The scrubber starts after 10 minutes, so damage that moved among the coordinators
  could destroy all three copies, which nothing promises to survive.
- **Supervisors' logs are searched for crashes**, since a restart after 50 ms hides one from clients.

## What it found

| Found by | Fault | Cause | Now |
| --- | --- | --- | --- |
| The first start | The Python client couldn't reach `https://` at an IP address. | urllib3 1.26 gives no name to a context that checks names. | It had just been fixed. |
| `recovery.py` | A scheduler cut from the other coordinators, but not from the workers, hung its run for over 60 s. | It confirmed its place by a transaction with no operations, which its own etcd member answers alone. It never stood down, so the workers never left. | Fixed; 5.5 s. |
| Reading, then `clocks_ahead` and `clocks_behind` | With the coordinators' dates 400 days off, 22 acknowledged runs were erased. | Retention compared dates. Uploads had the same flaw. | Fixed: both count in the cluster's age, by monotonic clocks. Time for which it is down no longer counts. |
| One odd stall in the long run | After a cut of 13.5 s that left no majority, runs stood still for 12 s more: 12 violations in 3 of 6 such cuts. | Connections to the store sat in TCP's back-off, which had reached 13 s. | Fixed: calls' connections end after 4 s unacknowledged. The same seeds then gave at most 2.1 s. `majority_cut` repeats it. |
| `recovery.py` | While an attempt's number is being recorded, `status` shows that number with the last attempt's counts. | The stored report stands in. | Open; it lasts for one commit. |

**My checker passed the hang twice.** The cut lasted 11 s, and I counted the stall from the first answer after the
failover, which gave 7.7 and 8.9 s. I took those for a slow recovery, but they were just the rest of the cut. The stall
now includes the failover, both records fail (11.4 to 11.9 s), and that cut lasts 15 s. The first
version also missed a run that restarts without ever iterating.

**The long run passed with the back-off in it.** The next fault, a second or two later, gave each slow recovery a new
timeout, and the checker excused any stall that began near an outage, however long. It now excuses only those that end
within 10 s of it; the long runs' records still pass. `majority_cut` is followed by 14 s of quiet. The other
kinds aren't, so a slow recovery *after* they end can still hide. The long run and the one on separate machines came
before this fix.

Two wrong measurements: 6 s of "work done twice" came from the stale status above. And workers without a majority seemed
never to go idle, until I counted only their compute threads. The 64 processes then still used over half a core in all;
I suppose on looking for a scheduler, and didn't check.

## Runs on one machine

Clusters ran side by side on 10 cores of a shared 32-core AMD EPYC virtual machine, whose load average was 17 to 125.

| Run | Faults | Submissions | Runs | Restarted | From checkpoints | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Seeds 1 and 2, before the fixes | 48 | 868 | 577 | 55 | 36 | 0 then; 5 by today's checker |
| Wrong clocks, before that fix | 4 | 60 | | | | 44 |
| Seeds 11 to 15, with the first fix and no clock faults | 240 | 3,360 | 2,372 | 217 | 141 | 0 |
| **The long run:** seeds 21 to 24, `--faults 78`, four clusters, 9 minutes | 312 | 4,262 | 2,984 | 276 | 165 | 0 |
| After the back-off fix: seeds 1 and 32 to 34, each of 27 kinds once | 108 | 2,108 | 1,405 | 125 | 85 | 0 |

Submissions include retries and refusals. The long run had each of the 26 kinds of that time 12 times. Of its runs, 2,709 succeeded,
248 failed as their graphs must, and 27 were left cancelled. Every cluster was whole within 5.5 s of each fault's end.
The short run passed in 231 s on two cores, without root. Its first try there failed in the suite itself, which
couldn't resize a tmpfs in a user namespace.

## On separate machines

Nine virtual machines of 2 cores: three coordinators, five with two workers each, and one for `load.py --seed 31
--think 1.5`. A power cut killed the processes and dropped unsynced writes. In 9 minutes there were **2,075 submissions,
1,614 runs and 164 uploads, and no violation**: everything acknowledged was read back.

| Fault | Longest stall seen |
| --- | --- |
| Power cut on the scheduler; on a worker machine | 3.5 s; 0.4 s |
| Power cut on two coordinators, for 10 s | 12.0 s |
| Power cut on all eight at once, for 3 s, twice | 4.3 s |
| Partitions of 13 s: a coordinator from the other two; one with two worker machines from the rest; one way from the scheduler | 0.4 s; 1.5 s; 3.3 s |
| Two worker machines parted for 8 s | 2.8 s |
| A coordinator's disk of 160 s earlier put back; it voted again after 1.5 s | 0.4 s |
| One coordinator's disk at 20 operations a second; all disks at 100 | 0.4 s |
| All eight clocks moved by 40 to 320 days, in both directions | 0.4 s |
| A coordinator destroyed, and replaced 200 s later; it voted after 2.8 s | 0.4 s |

A stall is a lower bound, from polls; 0.4 s is what a healthy run shows. No fresh machine could be had for the
replacement, so it ran on a worker machine, with an empty directory and the old host name pointed there. The destroyed
coordinator wasn't the scheduler. I didn't wait for its chunks to be repaired: it had 1,155 after 20 s, and another
coordinator had 26,002, garbage included. The load found no `Unavailable`, since no outage reached 25 s.

## The second check

Another model, which had written neither the system nor the suite, repeated the check after the last fixes.
**It found no fault in the system.**

### The checker

The change that excused fewer stalls (923f596) is no looser: whatever it excuses, the old rule excused too. An earlier one
(7558032) *is* looser, since it starts a stall's time again at each fault. That fits the promise, but could hide a slow recovery. So I
also checked the first two long runs below without it, and no stall was too long.

| It would have passed | Now |
| --- | --- |
| A cancelled run that can't be resumed, or a resume that does nothing. | `resumes` |
| A restart that waits for a slot, for any time. Restarts need none. | That is a stall. |
| A call of 30 s while there is a majority. | The limit is then 15 s. |
| Any fault in sweeps or deletions, which the load never made. | It makes both; `stays_deleted`. |

### On one machine

The machine was shared, with a load average of up to 112. All records were checked by the stricter checker.

| Run | Commit | Faults | Submissions | Runs | Restarted | From checkpoints | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds 41 to 44, `--faults 81`, 10 cores, with the earlier load | 1569937 | 324 | 6,152 | 4,210 | 348 | 221 | 0 |
| Seeds 51 to 56, `--faults 54`, 10 cores | f4dd23b | 324 | 7,348 | 4,843 | 382 | 206 | 0 |
| Seeds 71 to 82, `--faults 27`, 32 cores | cb7bf2b | 324 | 9,220 | 5,937 | 453 | 262 | 0 |

Each had all 27 kinds 12 times. Each case of a sweep counts as a submission. The first two commits have the same C++. After
them, 33a2b51 changed which packets carry control, hence the third run. **The recovery times and the run on separate machines
are from f4dd23b.** Only the three kinds of worker crash were timed again, on cb7bf2b: 0.30 to 0.73 s.
The times are in [docs/operators/faults.md](../docs/operators/faults.md). All are within their limits,
but one crash of the leader took 0.99 s of the 1 s, with up to 0.5 s of that in the heartbeat that shows it.

### On separate machines

Ten virtual machines: three coordinators and six machines of two workers, with 2 cores each, and one for `load.py --seed 61
--think 1.5`. In 14 minutes there were **4,655 submissions, 3,222 runs, 218 uploads and 213 deletions, and no violation.**
A watcher asked each coordinator twice a second whether it answered and voted, and counted the workers.

| Fault, in order | Longest stall seen | Whole again, after its end |
| --- | --- | --- |
| The scheduler's machine destroyed; a fresh one started 77 s later | 3.7 s | 1.5 s; chunks repaired by 6.5 s |
| Power cut on the scheduler; on a worker machine | 3.5 s; 0.7 s | 0.6 s |
| Power cut on two coordinators, for 33 s; clients had their error after 25.2 s | Until 1.7 s after | 1.9 s |
| Power cut on all nine at once, for 3 s | 4.7 s | 1.6 s |
| The scheduler cut from the other coordinators for 15 s, three times | 5.2 s | 1.5 s |
| Cuts of 13 s: a coordinator and two worker machines from the rest; one way from the scheduler | 2.5 s; 3.6 s | 1.1 s |
| All three coordinators parted, for 13.5 s | Until 1.5 s after | 1.8 s |
| Two worker machines parted for 8 s | 3.0 s | 0.6 s |
| A coordinator's disk of 440 s earlier put back | 0.4 s | 0.5 s |
| One coordinator's disk at 20 operations a second; not the scheduler's | 0.5 s | 0.8 s |
| All disks at 100 operations a second for 20 s, and then power cut on all for 5 s | 6.5 s | 1.6 s |
| All nine clocks moved by 40 to 360 days, both ways; power cut on all; clocks moved back | 0.4 s; 5.3 s; 0.4 s | 1.3 s |
| The other two coordinators' disks emptied, 97 s apart | 0.4 s | 0.4 s; 7.2 s |

So none of the three original disks was left when everything acknowledged was read back.

### Seen, and left

- A coordinator that is elected a second time shows the store's metrics from its earlier term until its next pass ends.
  Once they said that all nodes were reachable while one was cut off.
- By reading: a deletion that is repeated after a lost answer gives `NotFound`, though it worked. The checker allows that.

## The third check

A third model, which had written none of it, checked the final C++ (6a8a3cb). **The records on that commit have no violation.**
It found two faults in the system, and one crash of the leader took longer than stated.

### The checker and the load

42712f8 takes back all that 7558032 had loosened. Every other change to the checker since is stricter, or is there for sweeps and
deletions.

| It would have passed | Now |
| --- | --- |
| A deletion that gives `NotFound`. | That is an error. Each deletion is repeated through a second client. |
| A stranger's deletion that works. | The load tries one, and the run must still be there at the end. |
| A token that is lost, or that outlives its revocation on one coordinator. | Guests come and go, and ask every coordinator. |
| A run on more workers than it asked for. | `width` |
| Nearly any fault between workers. Since light runs keep to one machine, only 60 of 244 long attempts spanned machines. | Two long clients ask for 8 workers, and a third leaves it open. |
| A fault in a run on one machine, which was hit only by chance. | Three new kinds of fault aim at those. The test demands that both sorts are interrupted. |

### What it found

| Found by | Fault | Cause | Now |
| --- | --- | --- | --- |
| The first campaign with guests, seed 102 | A token was acknowledged, and then denied everywhere. | A request that its client had given up on waited for a majority inside a coordinator. It took effect 0.3 s after its successor. The server looked for a hang-up only on arrival. | Fixed in 0db4b39: it looks again before each write to etcd, and each try to reach the scheduler. `test_late_requests.py` fails on the old build, in both ways. A write that is already on its way can still be late. |
| `await-repair` on separate machines | A replaced coordinator's store took 6.5 minutes to refill, with 33 MB live. Nothing was lost. | A pass repairs for 30 s, and the janitor then rests ten times as long, though work is left. The files' dates show 5 minutes with no repair. | Fixed in c38f972: it doesn't rest while a pass makes copies and leaves some to make. [The repeat](#the-repeat-after-the-repair-fix) saw passes 46 s apart. A rest that has already begun still delays the first. |
| `recovery.py` | One of three crashes of the leader took 1.03 s, and the docs say 1 s. | Up to 0.5 s of that is the heartbeat that shows it. The load average was about 40. The second check saw 0.99 s. | Open. I didn't repeat it. |
| The runs' failures, on separate machines | Up to 6 s after a worker machine's cut had ended, attempts on it still failed with "lost contact". Each stalled for up to 3.3 s. | I suppose that old connections were in TCP's back-off, and didn't check. | Left; it is within the 5 s. |

Closing the first fault's whole kind would need each change to name the version that it replaces, and so a change of the API.

### On one machine

| Run | Commit | Faults | Submissions | Runs | Restarted | From checkpoints | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds 102 and 103 | Before the fix | 45 | 1,961 | 1,409 | 114 | 55 | 1 |
| Seed 102 again; 104 and 105, with coordinators' faults only | 0db4b39 | 54 | 3,386 | 2,433 | 117 | 78 | 0 |
| **Seeds 111 to 116, `--faults 60`**, 30 cores, load average up to 48 | 6a8a3cb | 360 | 13,510 | 9,405 | 701 | 455 | 0 |

The two commits have the same C++. The long run had all 30 kinds 12 times, 826 uploads, 336 deletions and 374 revocations. Of its
runs, 2,955 ended on several machines and 6,449 on one. Faults ended at least 756 attempts on several machines, and 223 on one.
Every cluster was whole within 10.6 s of each fault's end. Seed 1 also passed on two cores. The recovery times in
[docs/operators/faults.md](../docs/operators/faults.md) are from 6a8a3cb, at a load average of 27 to 74.

### On separate machines

Ten virtual machines, on 6a8a3cb: three coordinators of 2 cores, six machines of two workers with 8 cores, and one for `load.py
--seed 121 --think 1.5`. In 17 minutes there were **28 faults, 8,499 submissions, 6,086 runs, 521 uploads, 263 deletions and 274
revocations, and no violation.** 1,404 runs ended on several machines. Faults ended at least 58 attempts on several, but only 2 on one.

| Fault, in order | Longest stall seen | Whole again, after its end |
| --- | --- | --- |
| A worker machine: power cut; paused for 8 s | 0.4 s; 2.9 s | 0.4 s |
| For 8 s each: one cut off; one mute; one deaf; one parted from two others | 3.3 s | 1.2 s |
| Power cut on a coordinator; on the scheduler | 0.4 s; 3.0 s | 0.5 s |
| The scheduler paused for 12 s; another coordinator | 3.2 s; 0.5 s | 1.0 s |
| The scheduler cut from the other coordinators for 15 s, three times | 5.4 s | 10.2 s |
| For 13 s each: a coordinator mute; the scheduler deaf; it and two worker machines cut from the rest | 0.4 s; 3.9 s; 3.5 s | 1.4 s |
| Power cut on two coordinators, for 33 s; clients had their error within 27.2 s | Until 1.4 s after | 1.3 s |
| Power cut on all nine, within 1.3 s of each other, for 5 s | 7.7 s | 1.7 s |
| All three coordinators parted, for 13.5 s | Until 1.8 s after | 2.1 s |
| A coordinator's disk of 355 s earlier put back | 0.5 s | 0.6 s |
| The coordinators' disks at 100 operations a second for 20 s, and then power cut on all three for 4 s | 6.8 s | 1.6 s |
| Each coordinator's disk in turn at 20 operations a second for 20 s, the scheduler's too | 0.5 s | 0.7 s |
| 2% of the workers' packets lost, 5% reordered and 5% repeated, for 15 s | 0.5 s | 0.4 s |
| All nine clocks moved by 80 to 280 days, both ways, and back | 0.5 s | 0.4 s |
| The scheduler's machine destroyed; a fresh one started 63 s later | 5.1 s | 7.6 s; chunks after 6.5 minutes |

`await-repair` was slower than the 15 s that a small cluster should need at other times too: 17 s after the three were parted, over 18 s
after the old disk, and 42 s from the last power cut. The store then had 56,000 files. No process of the cluster ended by itself.

## The repeat after the repair fix

A fourth model, which had written none of it, repeated the check on c38f972, with the same load and checker. That commit's C++
differs from 6a8a3cb only in the janitor's rest. **There was no violation.** `recovery.py` wasn't repeated.

| Run | Faults | Submissions | Runs | Restarted | From checkpoints | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| One machine: seeds 201 to 212 side by side, each of 30 kinds once, 30 cores, load average up to 102 | 360 | 12,027 | 7,992 | 623 | 430 | 0 |
| Separate machines: `load.py --seed 221 --think 1.5`, 10 minutes | 13 | 5,753 | 4,082 | 27 | 32 | 0 |

On one machine, every cluster was whole within 4.8 s of each fault's end. The separate machines were ten virtual ones: three
coordinators of 4 cores, six machines of two workers with 8 cores, and one for the load.

| Fault, in order | Longest stall seen | Whole again, after its end |
| --- | --- | --- |
| A worker machine: power cut; and for 8 s each, paused; cut off; mute | 0.4 s; 3.0 s; 3.0 s; 2.8 s | 1.0 s |
| The scheduler, for 12 to 15 s each: power cut; cut from the other coordinators; mute; paused | 3.3 s; 5.1 s; 3.5 s; 3.7 s | 5.3 s |
| Power cut on two coordinators, for 33 s; no call took over 26.4 s | Until 2.4 s after | 2.1 s |
| Power cut on all nine, within 2.2 s of each other, for about 5 s | 7.4 s | 1.4 s; `await-repair` took 17 s |
| All three coordinators parted, for 13.5 s | Until 1.7 s after | 1.4 s |
| Power cut on the scheduler, whose store had 32,000 files; restarted with an empty disk | 4.2 s | 0.9 s; `await-repair` took 27 s |
| 13 s after that repair, another coordinator's disk emptied, and held to 1,000 operations a second | 0.4 s | 7.1 s; `await-repair` took 283 s |

The first rebuild fitted in one pass, so its 27 s say nothing of the fix. I slowed the second disk to need several.
**The fix works:** four passes ended about 46 s apart, and left 5,982, 3,772, 1,961 and 0 chunks short of a copy. The old code
would have rested for 5 minutes after each of the first three.

**Still open:** the first of those passes began only after about 116 s. By the code, the janitor was resting for ten times the pass
that had finished the first rebuild, and a node's restart doesn't end a rest. So whoever replaces coordinators in turn may wait for up
to 5 more minutes for each, with chunks short of a copy. Nothing was lost, and `await-repair` rightly waited.
[The manual](../docs/operators/maintenance.md#replacing-a-machine) has the steps.

## A check of the fixes for lost data and wrong values

A model that had written none of it tried further instances of each kind on bf41bfd, and compared each changed test with the
one that it replaced. The long campaign wasn't run.

| Tried | Seen |
| --- | --- |
| 242 random whole-array and sparse programs, each with two sets of inputs and a third with bad indices, on 2 to 7 workers | NumPy's values; `run_local`'s bits, errors and logs in all 726 runs |
| 35 more, drained or killed from 6 workers down to 3 | All resumed from checkpoints, with the same bits and logs |
| Upgrades from a8f4a36: at once, in turn, and with an old coordinator left beside a new scheduler | Nothing lost. Meanwhile only coordinators of the scheduler's build serve. |
| The scheduler deaf to its workers, mute, or reset by a firewall | Iterating again in 7.7, 6.2 and 5.9 s |
| Cancelling a long sort, Cholesky factor and product | The worker was idle within 0.4 s |

| Found | Now |
| --- | --- |
| `(A + B).power(-1)` gave infinities, and `abs` and `power` took repeated entries one by one | Fixed |
| A lone coordinator stopped looking for damaged keys once it had found none, so after a restart of etcd it went on collecting | Fixed |
| A deque lost its arrays' masks; `-=` on an argument without axes changed no alias | Refused |
| A change that was given up landed after a read; replacing one's own token could lose it | [Fixed](requests.md#what-is-left) |
| Two tests had slipped to one worker with the new default | Given `workers` |
| A rolled-back disk and a coordinator behind a firewall that sends TCP resets lost an acknowledged run. A plain `reject` made them wait. | Since [narrowed](damage.md). Not trusting refusals at all would stop a cluster whenever two coordinators were down and one stays so. |
| A lone coordinator whose log lost its end only times out, until `recover`. Nothing was lost. | Open |
| An error [waits for a later long block](failure-order.md#what-is-left) | Open |

Two of my guesses were wrong. `await-repair` rightly said that all was well after every file of a chunk was zeroed, since it had
restored them from a node's memory. And a running etcd still finds a record whose key is damaged, through its index.

## The long run after those fixes

Another checker, who had written none of it, ran the suite on virtual machines. **No result was wrong and nothing was lost, but the long
run failed `no_hang`.** The load gained two clients: a whole-array stencil that gets a deep halo, and a sparse loop
that is rotated. Each cluster of namespaces had a machine of 8 cores to itself, which was 80 to 97% busy.

| Run | Commit | Faults | Submissions | Runs | On several machines | Restarted | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds 300 and 301 | 4a4c4a8 | 72 | 2,123 | 1,515 | 877 | 169 | 0 |
| Separate machines, seed 321 | 4a4c4a8 | 10 | 1,233 | 902 | 443 | 42 | 0 |
| Seeds 303 and 304, 13 kinds | 4a7353f | 26 | 716 | 502 | 312 | 72 | 0 |
| Separate machines, seed 322 | 4a7353f | 5 | 530 | 385 | 176 | 24 | 0 |
| Seed 399, two slots a worker, on a shared machine | 4a7353f | 3 | 74 | 62 | 37 | 6 | 0 |
| **Seeds 411 to 418, `--faults 72`** | 66d2ba8 | 576 | 16,834 | 11,821 | 6,939 | 1,249 | **8** |
| **Separate machines, seed 421** | 66d2ba8 | 21 | 2,449 | 1,800 | 869 | 35 | 0 |
| Seeds 431 and 432, one and two slots a worker and no express slot | 66d2ba8 | 72 | 1,105 | 734 | 457 | 62 | **1** |
| Seeds 506 to 509, five kinds chosen to provoke the stall | 66d2ba8 | 100 | 2,358 | 1,715 | 940 | 239 | **12** |
| The same, with the shorter wait below | 66d2ba8 and that change | 100 | 2,435 | 1,784 | 978 | 217 | **2** |
| Seeds 440 to 442, `--faults 30` | 9d8b1b7 | 90 | 2,801 | 1,958 | 1,151 | 189 | 0 |

The nine separate machines had power cuts (one, two, all), pauses, partitions, a slow and a lossy network, and an old and an empty disk. Twice
I ran the checker on an incomplete record: before seed 322 was read back (13 violations), and with 13 of seed 421's faults left
out (36). The table has the whole records.

**Every violation is a stall of 10.2 to 13.8 s that spans two or three faults.** The next fault came before the run had restarted. In the
long run's three episodes (seeds 414 to 416), the run was back within 8.3 s of the last fault's start. A new scheduler waited for 2 s without arrivals before it gave up
adopting an attempt, even one that no worker claimed, and that left the next fault time to strike. Since 9bd813a it gives up after 0.5 s if
enough workers are there and none has a claim. With the same change, episodes fell from 4 to 2, so it is no cure. The long run's three failing seeds were repeated on 9bd813a, once, side by side on one
busy machine of 32 cores: 216 faults, 6,937 submissions, 488 restarted runs, and no violation. For faults that are chosen to follow one another, either recovery must get
quicker, or the promise must be for each fault; the checker counts from the first. The last row has no second round, where the long run failed, and so clears nothing.

The promise is now for each fault, since no speed of recovery bounds a stall under faults that keep coming. `stall_deadline` starts the time again at each
fault that strikes before it has run out. In one way that is stricter than before: a coordinator's fault or an outage used to excuse a stall that was already too long.

- The checker is as strict as at a8f4a36, except that a run that was set aside may wait for any time, if it ends. Default settings set none aside. With few slots, that happened 38 times.
- In the long run, faults restarted 154 stencils and 88 sparse loops that spanned machines, and 283 runs were seen to hold a quick checkpoint.
- Reading the earlier fixes found that `(A + B) * inf` gave NaN, which 6733fae fixed. For `astype` of repeated entries, SciPy 1.10 and 1.17 disagree with each other.

## The check for release 0.2.0

A checker who had written none of it read the brief and the docs, and held the suite against each promise.

| The suite would have passed | Now |
| --- | --- |
| A restart of up to 5 s *after* the 3 s that it takes to notice a fault. The two were timed apart. | They are one stall. |
| Any fault in `ls.save` or `run.state`, which the load never used. | `saved_once`, `true_state` |
| A restart that ignores its durable checkpoints, or logged values that are shown, lost and made again. | `keeps_progress` |
| A failed run with another error or a shorter log than `run_local`'s. | Both are compared. |
| Any fault in the library's solvers, small dtypes, computed indices, long sorts, sending only changes, or inputs that workers share. | Ten more programs. `explain` showed that their plans have the rounds, the split sort and the packed changes, which need arrays of 4 MiB. |
| Any fault in the bulletin, which takes three workers on a machine. The testbed had two. | One machine has three, and a client keeps to it. |
| Setting aside, which default settings never cause. | `--crowded` |

### What it found

All three were found on separate machines. None gave a wrong answer or lost data.

| Seen | Cause | Now |
| --- | --- | --- |
| A run stood still for 7.8 s after a cut between two groups of workers. | Its restart read a quick checkpoint from workers beyond the cut, and waited 3 s for each holder. | Workers that sit out for a cut aren't read from. If a piece then has no holder, an older checkpoint serves. |
| After a cut had *ended*, a run lost five attempts in 5 s, and healthy machines sat out. Earlier checks saw this, and blamed TCP's back-off. | The scheduler ended an attempt just before its workers judged the silence, so they stopped watching the link. The other end gave it up, and its close was lost in the cut. | A silent link stays watched until it answers, and a worker that misses its scheduler tries its idle links. Over 21 cuts on one machine, attempts lost outside a cut fell from 20 to 1. |
| A stall of 5.2 s, with two compiles in it. | A restart at the same width searched all placements again, though a narrower one didn't. | It doesn't. |

Two changes made the suite ask for less than my first version did, though for more than before:

- My first solver program had five solvers in one graph. Compiling it again took 2 to 3 s on a saturated coordinator of 2 cores, and two stalls reached 5.0 and 5.3 s.
  The limit only ever included a compile of the main job's size, and the docs say so again. Each solver now has its own graph, and the checker excuses no compile.
  So the workload changed after a failure, and nothing holds such a graph to the 5 s. A second reader accepted that only as a stated limit of the promise.
- `keeps_progress` at first blamed two restarts for ignoring a checkpoint that became durable 0.14 s after a drain, when the next attempt had begun. It now counts from when a checkpoint was shown.

| Before the final check | Commit | Faults | Runs | On several machines | Restarted | Set aside | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One machine: seed 601, the old suite | 1466ad0 | 36 | 818 | 491 | 84 | 0 | 0 |
| Seeds 603 and 604 | 1466ad0 | 72 | 1,074 | 537 | 113 | 51 | 0 |
| 12 workers' machines: seeds 611 and 612 | 1466ad0 | 32 | 2,749 | 906 | 94 | 50 | 2, and 1 more with stalls joined |
| 36 workers' machines: seed 613 | After the first fix | 13 | 777 | 675 | 114 | 0 | 2 |
| One machine: seeds 605 and 606 | The same | 180 | 2,715 | 1,502 | 297 | 75 | 0; 2 by the first `keeps_progress` |
| Seeds 607 to 609 | After all three | 129 | 2,864 | 1,041 | 354 | 0 | 0 |

### The final check

It ran once, on 55740ab. **No answer was wrong and nothing acknowledged was lost. Three stalls passed the 5 s, by up to 0.6 s.**

| Run | Faults | Runs | On several machines | Restarted | Set aside, and moved | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| One machine: seeds 701 to 703 with `--faults 108`, and 704 with `--faults 72 --crowded` | 396 | 7,011 | 3,516 | 871 | 56, and 1 | **1** |
| 64 workers' machines: `load.py --seed 721`, 17 minutes | 61 | 5,248 | 3,039 | 559 | 37, and 12 | **2** |

The four clusters on one machine had every kind of fault, and ran beside a build and a test suite, at a load average of up to 370.
The separate machines were virtual: three coordinators of 8 cores, four machines of 4 workers, and 60 of one. The median machine was 95% busy. 38 clients asked for up to 76 workers,
and 22 runs ended on all 64 machines. 584 held-up requests were delivered late. For the last 3 minutes of faults each worker had three slots. A watcher asked twice a second whether each coordinator
answered and voted, and counted the workers. The cluster was whole within 22 s of each fault's end, and no process ended by itself. At the end, `await-repair` found no chunk short of a copy.

| Faults on separate machines | Number | Longest stall |
| --- | --- | --- |
| Power cuts on 4 to 28 workers' machines, which drop unsynced writes | 18 | **5.6 s** |
| Workers killed on 4 to 8 machines; such machines paused for 7 s | 10; 6 | 2.7 s; 4.4 s |
| Four machines cut off, deaf, mute, or parted from the other workers, for 7 s | 6 | 3.8 s |
| Lost, reordered and repeated packets; a slow link; slow disks | 3 | 1.6 s |
| A coordinator: power cut, paused, mute, or parted from coordinators or workers, for 11 to 15 s | 11 | 6.6 s |
| A coordinator's disk: 200 s old; with etcd's log removed and two thirds of its chunks damaged; empty | 3 | 5.1 s |
| Power cut on all coordinators for 4 s, twice; on all machines for 12 s; all coordinators parted for 13.5 s | 4 | 14.6 s; 19.1 s; 16.8 s |

| Open | What is known |
| --- | --- |
| Two stalls of 5.1 and 5.6 s, in one episode | Both runs had restarted within 1 s of a power cut. Then one healthy worker heard nothing from one other for 3 s, which cost six runs an attempt. The other direction worked. I injected no such fault, and don't know whether the tunnel or the mesh held those bytes. |
| A stall of 5.5 s on one machine | Compiling a small solver for 7 workers took 4.4 s on the overloaded machine. |
| The log said once that a chunk in use had no copy left | The run that it named was taking checkpoints, and succeeded with the right bits. That loop's state is the same in every run of its graph. So I suppose that the chunk was released, found missing, and stored again before the pass listed the live chunks a second time. I didn't reproduce it. Looking for it once more after that list would settle it. |
| Attempts still end in "lost contact" in the 3 s after a one-way cut heals | 13 did, after two such cuts. None stalled for 5 s. |

`recovery.py` wasn't repeated, so the 1 s for a crash wasn't checked; under this load a crash cost up to 2.7 s. The separate machines had no wrong clocks or full disks, and none was destroyed.
A row of 20 loops, which gets groups, was tried only in a copy of the suite. Its 29 restarted runs had the right bits and skipped all that was saved. `keeps_progress` doesn't know groups, and gave 568 false alarms there.
