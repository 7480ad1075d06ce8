# Release 0.4.0, checked

All checks but the last ran on two busy cores of one machine, so they give no timings. [performance.md](../docs/performance.md) has those.

## Upgrading a running cluster

Three coordinators, a storage node and two worker machines of 0.3.0 (`55a46de0`) were filled by 0.3.0's own client. They held users, limits, a revoked token, an upload of 24 MiB,
results, logs and saved values, and a cancelled, a running and a queued run. After each step, all of that was read and compared, and a new run was made.

| Step | Backup, then all machines together | One machine at a time |
| --- | --- | --- |
| Upgrade | Passed | Passed |
| 0.3.0's client reads, and is refused a submission | Passed | Passed |
| `add-voter` | Passed, on the storage node | Passed, on a new machine |
| The site's store, in a folder, by restarts in turn | **Hung**, and passed once mended | The same |
| All are killed and lose their receipts, and one coordinator stays away | Passed | Passed |

The unfinished runs began again, and said why. [The hang](bugs/site_store_cannot_be_turned_on_in_turn.md) had gone unseen because the only test of that step had one node.

I also expected the first output after that step to lie in the site's store. In the second column it went to the storage nodes, three times of three. In the one trial that went on, the next four didn't.
A worker remembers that the nodes have no such store until a reply shows that they have restarted. That loses nothing, so it stays.

## Samples

Every earlier release's samples open. This one adds a cluster with a fourth voter, a rack, the site's store and a run on users' files.

Two of the samples' tests held that another build always starts a run again. That was true up to 0.3.0. With this release's samples they would have failed after any edit that keeps
the meaning of checkpoints, as a copy of the program with another hash showed. They now demand that such a run either resumes or says why it didn't.

## Installing

From the wheel, and from a local git URL, the package ran the main job at full size on two workers: 82,131 operations, 5,132 iterations and `run_local`'s bits.
**The git install took its objects from an existing build** (`LOOMSPLIT_BUILD_DIR`). Without that, pip configured and began to compile, but two cores were too few to finish in time.

## Claims taken back

- Pieces follow a machine's speed only between [models of processor](uneven-machines.md), and every machine at hand had one model. No local cluster can show it, so the changelog no longer says it.
- 8,192 workers and arrays of 4 TiB were only compiled and simulated, as the manual now says.

## Size

The manual went from 32,500 words to about 29,000, by `wc -w`. Most of what went were lists of cases that an error message explains.

| Lines | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `src/` | 92,653 | 119,608 |
| `python/` | 17,207 | 21,927 |

The aim was 3,500 fewer lines apart from new features, and it is **missed**. By folders and new files, the features take about 24,500:

| Feature | Lines, estimated |
| --- | --- |
| Users' files, S3 and the site's store | 7,400 |
| PyTorch, layers, multigrid, dense factors, FFTs and maps | 5,800 |
| Wide plans and exchanges | 4,100 |
| Teams and resident loops | 3,900 |
| Recovery, grey machines and the fourth voter | 3,300 |

So the rest grew by about 7,100. The JAX importer lost 450 lines, but `src/arrays` gained 250 with its stricter table reader, and the scheduler 2,300.

A search for runs of six repeated lines found five literal pairs, all short: signatures, includes and tests' set-up. The longest of the same shape, nine readers of earlier records, became one template.

## The last check under faults

A tester who wrote none of the code held `c9c8aa23`, and then a build with the fix `55524fb3`, against the brief, [the promises](../docs/researchers/promises.md) and [the timeouts](../docs/operators/faults.md), on eight cores.
The campaigns found nothing. Aimed faults found three bugs.

### What the checker lacked

The test bed, load and checker were those of `tests/faults`. The additions are not in the repository.

| Promise | Gap | Added |
| --- | --- | --- |
| A revoked token is refused everywhere | Clients fail over, so a cut-off coordinator is seldom asked | Each coordinator is asked by itself, twice a second, with the latest revoked token |
| No run hangs | `--any-load` also drops the test that every run ends | That test |
| No output is partial | The campaign has no files | Runs from and to `.npy`, Zarr and S3, whose output is compared when first seen and at the end |
| The site's store is never wrong | The campaign has none | Large uploads, results and saved values, read twice. The folder goes away, and the server is killed and paused. |
| Any three of four serve | The bed has three voters | A fourth, which suffers the same faults |

### Campaigns

| Seed | Build | Voters | Site's store | Also | Faults | Runs | Time limits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | `c9c8aa23` | 3 | Folder | Forced teams | 84 | 642 | Not judged |
| 4102 | The same | 4 | Bucket | | 84 | 442 | Not judged |
| 4103 | The same | 4 | Folder | Forced teams, no reboots | 84 | 488 | Not judged |
| 4104 | The same | 3 | Bucket | Crowded | 84 | 361 | Not judged |
| 4105 | The same | 4 | Folder, turned on in turn | SIGTERM with a second fault, cut ports, lost packets | 32 | 190 | Not judged |
| 4106 | With the fix | 4 | Bucket | Forced teams | 38 | 935 | Not judged |
| 4107 | The same | 3 | Folder | | 39 | 624 | **Held**, on six cores, 70 to 85% busy |
| 4108 | The same | 4 | Bucket | Forced teams | 28 | 1,013 | **Held**, on eight cores, 65% busy |

That is 473 faults, 89,337 recorded calls and 4,695 runs, of which 2,946 had teams, and **no violation**. Another 503 runs used files, and 466 had large data. The load had fewer clients and shorter runs than by default.
The first six shared saturated cores. In the first five, 94 stalls passed their limits, by the checker's rules, and the longest took 59 s. I put that down to load only because the last two had none.

### Aimed faults

Clients added, revoked and tried tokens at each coordinator, and tried all of them again at the end.

**1. Rebuilding unattended after two of four disks are lost (`a438df26`) was unsafe, and is reverted.** It passed a lagging survivor, two rolled-back disks, and disks that return during the rebuild, once each.
But a disk that is merely unmounted looks lost. Without that commit, each of these histories heals with nothing lost:

| After the rebuild begins | What clients saw |
| --- | --- |
| The rebuilder is cut off, and both disks return | It accepted tokens that the majority had revoked, in two trials of two. In one, two acknowledged revocations were lost as the cut healed. |
| It completes, and both machines restart with their real disks | Nothing served for the 100 s that I waited. |
| It completes without the other survivor, and after a loss of power the other three start first | They served the old records. Once the rebuilder was back, nothing served. |

**2. A revocation could be lost after `loomsplit recover` too.** The recovered coordinator is cut off, the others work, and the cut heals. For about a second they read from its etcd.
Of 12 trials, one lost a revocation for good, and four gave a stale 401. With `55524fb3`, none of 12 did either, which alone is weak evidence for so rare a race.
During the cut, the recovered coordinator still answered 401 to users whom the others had added since. That is [fixed](majorities.md#a-recovery-that-is-cut-off), with another way to lose a revocation.

**3. With one of four voters silent, another that reboots can take a minute to vote.** This was open when the check ended. Nothing is lost, and it heals by itself, but the manual says 10 s.
Of 20 reboots, 14 were served in 4 to 7 s, and six in 12 to 44 s. One trial of the second bug waited 62 s.
The cause, by reading only: `Witness::exchange` waits 0.7 s for the silent one. A running peer calls meanwhile with a higher mark than in its answer, which then fails `vouches`. That proved right, and is [fixed](majorities.md#a-reboot-beside-a-silent-voter).

Overwriting etcd's log just as it starts, with one coordinator stale and one away, lost nothing in six trials.

### Earlier bugs

Of 148 scripts that once showed a bug, 136 held at the first try, among them all six on checkpoints. Eleven retired ones weren't run.

| Scripts | What happened | Verdict |
| --- | --- | --- |
| `abandoned_recover_erases_later_work`, `dead_learner_keeps_others_from_voting`, `missed_machine_outranks_a_restore` | A user is denied | Stale: a recovery now suspends tokens. They hold with the manual's `user confirm`. |
| `cancel_then_crash_loses_checkpoints`, `cancel_makes_no_checkpoint`, `many_saves_fail_run_for_good`, `unreachable_store_deletes_checkpoints`, `replaced_disks_lose_chunk_shared_with_checkpoint` | A wait timed out before the verdict | Probably load: each held in one more try, on less busy cores. |
| `logs_silence_their_workers` | One attempt of 32 runs was lost with no fault | The same |
| `slow_links_fail_a_run_for_memory`, `small_stencil_stalls_while_compiling` | They need `vde_switch` | Not tested |
| `slow_crasher_fails_its_neighbour` | It takes 25 minutes, and was stopped | Not tested |

### Not checked

The campaigns don't judge the 1 s after a crash, or that a hash gives no access. Their disks are in memory, so a loss of power drops no unsynced write. Windows and counts are as the workers report them.
None had five coordinators, separate machines or the main job's size. Random pauses and losses of power during a rebuild were not run, since the revert came first.

## The check after the last fixes

Another tester who wrote none of the code repeated the check on `b1c82b8d`. Nothing was lost and no answer was wrong, but **one time limit was missed**.

| Seed | Voters | Site's store | Teams | Faults | Runs | Time limits |
| --- | --- | --- | --- | --- | --- | --- |
| 5101 | 4 | Bucket | Forced to 3 | 126 | 4,415 | **One missed** |
| 5102 | 3 | Folder | Chosen | 143 | 2,706 | Held |
| 5103 | 4 | Folder | Forced to 2 | 110 | 2,353 | Held |

That is 379 faults, all with time limits judged, on eight cores for each campaign, 71 to 74% busy. Of the 9,474 runs, 6,710 had teams. Another 405 used files, and 450 had large data.
The load had fewer clients and shorter runs than by default. An outage of the site's store, and a reboot beside a silent voter, were judged as a lost majority. The additions to `tests/faults` are not in the repository.

**Open: a run stood still for at least 11.3 s, where 10 s is promised.** The scheduler was paused for 11 s, just 0.2 s after `old_disk_and_stale_peer` had healed. Its successor was elected in 2.7 s.
The run had made all its iterations, but said "the scheduler is taking over its attempt" until the pause ended. Its answer was right. The campaign was not repeated.
The cause is only a guess: the takeover needed a chunk that only the paused storage node had. The run was submitted while one node was down, and another's disk then went back, and a repair logged such a chunk during the stall. If so, the stall lasts as long as the pause.

### Aimed at the fixes

Clients added, revoked and tried tokens at each coordinator, and submitted 436 runs. Each trial healed within 10 s.

| Fault | Trials | Seen |
| --- | --- | --- |
| One of four reboots beside one that is paused, or cut off in one or both directions | 23 | It voted in 3.1 to 4.1 s. |
| An old or empty disk beside such a voter, with a third lagging | 18 | 17 stayed out for the 9 s of the silence. One old disk of four voted. Nothing was lost. |
| A needless `recover` behind a cut, which mostly heals in one direction first | 32 | No revoked token passed, and no good one was denied. Where it could only be called, changes stopped, which is a known issue. |
| The manual's recovery | 7 | Unknown and suspended tokens got 503, and 401 once the others had joined. Confirmed ones worked. |

My client was wrong at first. A read that overlaps its token's revocation can get 403 instead of 401, and it flagged nine such refusals, three of them in campaign 5101. That ended three series early.
I made it judge 403 just as 401, and repeated two series with the same seeds. The table counts all trials.

### Multigrid, tests and earlier bugs

All 36 `amg` runs had the bits of `run_local`: grids of 37 × 53, 211 × 173 and 23 × 19 × 29, on 2 to 8 workers, with teams and without. Twelve lost a worker, and resumed from a checkpoint.

No test became weaker in `e3e09cfb`, `4f0c03b4`, `18a3372f` or `c63b036e`.

Of 27 scripts that once showed a bug, 23 held, among them all six on checkpoints. The three stale ones above failed as before, and hold with `user confirm`. `removed_name_passes_on_its_limits` needs release 0.1.0, and didn't run.
Scripts on upgrades weren't tried, and the gaps under "Not checked" remain.

## What the full tests found

As second reader, I agree that a 403 to a token whose revocation has been sent is right.

The full tests found more than these campaigns did: [a deaf worker](cuts-and-crowds.md#the-channel-to-the-scheduler), [an imported solve](special-values.md) and [lost quick checkpoints](securing.md#the-store-fails-just-before-the-scheduler).
One test was itself wrong: its run of 0.25 s could end before its worker was killed. It now pauses the workers while it looks, which a reviewer found as strict.
