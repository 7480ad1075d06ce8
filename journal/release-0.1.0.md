# The figures of release 0.1.0

These are the measurements that release 0.1.0 (commit `a8f4a36`) came with, and the targets that it met and missed.
[docs/performance.md](../docs/performance.md) has newer ones.

## Speed

### Targets

A ratio is of innermost iterations a second. Unless a row says otherwise, it is for 64 workers on one machine.

| Work | Target | Measured | |
| --- | --- | --- | --- |
| `tidewell` on separate machines | 2 times MPI | 1.4 on eight machines; 1.5 on 23 | **Missed** |
| `tidewell`, `cg`, `barrier` over TCP | 1.3 times MPI | 1.58, 1.61, 1.94 | Met |
| `tidewell`, `cg` over shared memory | Equal to MPI | 0.73, 0.80 | **Missed** |
| `tidewell` | 200 times TensorFlow | 122 for one time step; 190 by the whole job's rate | **Missed** |
| `tidewell columns=2048 steps=1`, one worker a core | Equal to MPI | 0.87 | **Missed** |
| `nested`, `refine` over TCP | Equal to MPI | 2.14, 1.15 | Met |
| The same on separate machines | Equal to MPI | 1.1, 1.2 | Met; `nested` is within the drift |
| `pipeline` on separate machines | Window 32 at 20 times window 1 | 29, on 23 machines | Met |
| `beam` | 50 times TensorFlow | 23 | **Missed** |
| `pipeline` | 50 times TensorFlow | 60 | Met |
| Control messages an inner iteration of `nested` | At most 2 | 1.37 (1.34–1.43) | Met |
| The same where the condition needs a global sum | None | 0 in `barrier`, 0.06 in `cg`, 0.44 in `tidewell`, over whole runs | Met for `barrier`. The others come to about 180 a run and 80 a solve, which fits entering and leaving loops |
| All of `tidewell` that isn't iterating | 0.5 s new, 0.1 s seen | 0.20 s, 0.016 s | Met |
| Tracing `tidewell` | 1 s | 0.61 (0.60–0.68) s | Met |
| Growth of those with the graph | Linear | [Tracing and compiling, at 5 times the size](overhead.md#growth) | About linear |
| `run_local` | As fast as NumPy | [The seven main workloads](overhead.md#run_local); see also [each kernel](kernels.md#against-numpy-124) | Met |
| An idle cluster | Next to no CPU | 0.08 (0.07–0.10) cores in all | Met |
| `tidewell` beside four busy processes | At most 4 times slower | 1.66 | Met |
| A checkpoint every second | At most 3% slower | 1.0% | Met by the median; single pairs differ by more |

### One machine

A virtual machine with 32 AMD EPYC cores that ran nothing else, on a host with other tenants. Debian 12, Open MPI 4.1.4 and
TensorFlow 2.19. Commit `6a8a3cb` and [`baseline`](baseline.md) took three turns each, with default settings. In a turn,
[the benchmark](../docs/contributors/benchmarks.md) ran each workload as a new graph, then again, and then on MPI. Every run had `run_local`'s bits.
[samples.txt](samples.txt) has the samples.

Figures are medians with ranges, and ratios are of medians. The machine drifts: MPI's `tidewell` ranged from 7,556 to 12,725 over
the six turns. Its column has the three runs that followed this commit's. The host was busy during each commit's first turn, which
gave most of the lowest figures. In that turn `tidewell` and `cg` over TCP only about matched MPI, at 0.94 and 1.04 times its rate.

#### While executing

Iterations a second, over six runs, on 64 workers. The transport is shared memory unless it says TCP.

| Workload | Loomsplit | `baseline` | Ratio to it | MPI | Ratio to it |
| --- | --- | --- | --- | --- | --- |
| `tidewell` | 8,670 (7,056–9,893) | 2,744 (2,332–3,456) | 3.16 | 11,909 (10,074–12,725) | 0.73 |
| `cg` | 5,116 (4,240–5,954) | 1,082 (885–1,168) | 4.73 | 6,416 (4,809–6,806) | 0.80 |
| `beam` | 2,891 (2,567–3,591) | 2,204 (1,575–2,980) | 1.31 | | |
| `pipeline` | 27,091 (22,221–40,747) | 8,458 (7,505–9,664) | 3.20 | | |
| `barrier` | 46,682 (40,005–55,792) | 25,900 (22,655–31,893) | 1.80 | 30,403 (28,399–38,867) | 1.54 |
| `sparse` | 182 (143–188) | 98 (84–113) | 1.85 | | |
| `powerlaw` | 2,865 (2,483–6,213) | 3,138 (2,263–5,254) | 0.91 | | |
| `unpinned` | 18,200 (16,180–29,701) | 17,088 (10,459–22,612) | 1.07 | | |
| `tidewell`, TCP | 2,282 (839–2,617) | 1,458 (961–1,499) | 1.56 | 1,443 (1,105–1,496) | 1.58 |
| `cg`, TCP | 1,980 (1,069–2,004) | 761 (535–799) | 2.60 | 1,229 (1,090–1,311) | 1.61 |
| `barrier`, TCP | 6,106 (5,187–6,763) | 4,532 (3,526–5,228) | 1.35 | 3,154 (2,790–3,337) | 1.94 |
| `refine`, TCP | 7,166 (6,972–7,270) | 3,500 (3,241–3,846) | 2.05 | 6,242 (6,209–6,325) | 1.15 |
| `nested limit=500`, TCP | 22,276 (20,846–24,196) | 14,470 (11,771–16,445) | 1.54 | 10,405 (10,040–11,680) | 2.14 |

`sparse`, `powerlaw` and `unpinned` are held out from tuning. Only `sparse` clearly gained. `powerlaw`'s median is lower than
`baseline`'s, though the ranges overlap. On a second such machine, over 24 runs each in three turns, it made 5,076 (4,219–5,647)
against 4,010 (2,897–4,444), or 1.27 times as many. The partitioner gives `unpinned` 16 of the workers.

#### From submit to result

Three runs for each figure. A new graph's run also uploads the inputs.

| Workload | it/s, new graph | Ratio to `baseline` | it/s, seen | Ratio to `baseline` | Overhead in ms, new | Seen | Control messages an iteration |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewell` | 6,297 (5,269–6,639) | 2.62 | 9,230 (6,907–9,593) | 2.86 | 203 (200–247) | 16 (15–19) | 0.44 |
| `cg` | 4,428 (3,757–4,447) | 4.49 | 5,257 (4,051–5,643) | 4.67 | 92 (88–102) | 29 (28–33) | 0.06 |
| `beam` | 1,325 (1,253–1,351) | 1.32 | 2,568 (2,364–2,773) | 1.20 | 83 (80–85) | 17 (17–18) | 2.64 |
| `pipeline` | 23,697 (20,492–25,381) | 2.98 | 27,027 (21,834–37,879) | 3.21 | 19 (18–20) | 10 (8–12) | 3.98 |
| `barrier` | 40,000 (35,971–40,650) | 1.76 | 46,729 (37,313–52,083) | 1.82 | 16 (15–18) | 7 (6–9) | 0.00 |
| `sparse` | 176 (145–182) | 1.94 | 186 (142–187) | 1.72 | 122 (100–126) | 31 (29–34) | 0.00 |
| `powerlaw` | 2,681 (2,356–4,515) | 0.95 | 2,774 (2,695–6,061) | 0.68 | 44 (43–60) | 10 (8–11) | 2.29 |
| `unpinned` | 11,050 (10,811–11,111) | 1.28 | 24,390 (17,857–25,641) | 1.41 | 58 (57–64) | 11 (10–12) | 0.26 |
| `tidewell`, TCP | 2,044 (807–2,364) | 1.49 | 2,250 (1,230–2,595) | 1.59 | 242 (194–275) | 17 (17–18) | 0.44 |
| `cg`, TCP | 1,847 (1,158–1,886) | 2.55 | 1,954 (1,056–1,965) | 2.51 | 92 (91–104) | 30 (26–33) | 0.06 |
| `barrier`, TCP | 5,945 (5,219–6,631) | 1.42 | 6,075 (5,149–6,519) | 1.28 | 17 (15–18) | 8 (7–9) | 0.00 |
| `refine`, TCP | 6,553 (6,468–6,649) | 1.85 | 7,072 (7,052–7,184) | 2.08 | 56 (55–66) | 9 (9–9) | 0.40 |
| `nested limit=500`, TCP | 20,921 (20,713–22,282) | 1.50 | 22,789 (20,678–23,992) | 1.57 | 34 (32–37) | 9 (9–10) | 1.37 |

`pipeline` sends more control messages an iteration than at `baseline` (2.40 then), as does `powerlaw` (2.08).

#### Other conditions

| `tidewell` | Iterations a second | Compared with |
| --- | --- | --- |
| `columns=2048 steps=1`, on 32 workers | 481 (426–499) | MPI on 32 ranks: 552 (532–621) |
| Beside four busy loops | 5,212 (4,483–5,873) | Alone, in the first table |

`python -m bench.checkpoints --repeats 15` times a long `tidewell` at three intervals, by turns. Its runs' bits are compared with
one another, not with `run_local`'s.

| A checkpoint | Seconds executing | Ratio to the same turn's run with none |
| --- | --- | --- |
| Never | 3.00 (2.89–3.28) | |
| Every second | 3.04 (2.96–3.22) | 1.010 (0.965–1.065) |
| Every 0.1 s | 3.66 (3.49–4.71) | 1.219 (1.120–1.558) |

#### TensorFlow

Iterations a second on 64 devices. TensorFlow made three timed runs, after its set-up and with Grappler on. Loomsplit made six: three
new graphs, each of them twice.

| Workload | TensorFlow | Loomsplit | Ratio |
| --- | --- | --- | --- |
| `tidewell steps=1` | 45.7 (45.4–51.6) | 5,576 (4,249–6,408) | 122 |
| `beam` | 114 (113–114) | 2,674 (2,057–3,299) | 23 |
| `pipeline` | 418 (405–433) | 24,947 (22,298–28,101) | 60 |

For `beam` and `pipeline` the runs alternated, so TensorFlow's 64 idle servers were there during Loomsplit's. TensorFlow's
`tidewell` ran just before Loomsplit's.

### Separate machines

Virtual machines whose links are tunnels that use their cores, with a round trip of 2 to 3 ms. Their processors differ. Speeds drift
by some 15% from one minute to the next, and by up to twice in two hours. Workers use TLS. The peer is MPICH 4.0 over UCX's TCP,
started with `bench/peers/pmi_directory.py`. Every result was checked against `run_local`. Figures are innermost iterations a second.

#### Eight machines of 8 cores

64 workers or ranks, with shared memory within each machine, and three coordinators on others. MPI, commit `6a8a3cb` and
`baseline` took three turns each, with their connections already open.

| Workload | Loomsplit | `baseline` | MPI | Ratio to MPI |
| --- | --- | --- | --- | --- |
| `tidewell steps=1` | 133 (125–150) | 123 (114–124) | 96 (87–106) | 1.4 |
| `nested limit=40` | 726 (597–918) | 717 (654–768) | 642 (591–717) | 1.1 |
| `refine limit=2000` | 375 (332–407) | 447 (447–481) | 312 (297–313) | 1.2 |
| `barrier limit=1000` | 266 (249–338) | 332 (318–351) | 214 (186–223) | 1.2 |
| `pipeline limit=2000` | 1,990 (1,909–2,031) | 1,738 (1,673–1,808) | | |

`refine` and `barrier` are slower than at `baseline`; the cause isn't known. An iteration of `tidewell` takes twice as long as one of
`barrier`, for its two global sums. The whole job executed for 44 s on these 64 workers. With `workers=8`, which
[keeps it to one machine](light-runs.md), it took 1.37 s from submit to result, and 0.84 s the second time.

#### Machines of 2 cores

Up to 23, with one worker each and 46 devices. These figures are from before `6a8a3cb`.

| Workload | Machines | Loomsplit | `baseline` | MPI | Ratio to MPI | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewell steps=1` | 23 | 155 (148–157) | 149 (146–156) | 106 (103–112) | 1.5 | 2: **missed** |
| | 16 | 170, 175 | | 139 | 1.2 | |
| | 8 | 341, 368 | | 178 | 2.0 | |
| `nested limit=40` | 23 | 931 (911–951) | 810 (776–818) | 834 | 1.1 | 1: met |
| `refine limit=2000` | 23 | 873 (850–903) | 800 (687–805) | 869 | 1.0 | 1: met, within the drift |
| `barrier limit=1000` | 23 | 346 (339–362) | | 239 | 1.4 | |
| `pipeline`, window 32 | 23 | 1,023 (995–1,056) | 908 (907–924) | | | 20 times window 1: met, at 29 |
| `pipeline`, window 1 | 23 | 35 | | | | |
| `solves` | 23 | 1,300 (1,296–1,339) | | | | |

The first row's Loomsplit and MPI runs alternated, three times. The other MPI figures are single runs, and they and `baseline`
ran within ten minutes of Loomsplit's, which is too far apart to rank close figures. The row for 16 machines used the exchange
of sums, which now stops at 12. An iteration of `tidewell` on more machines than that is two rounds through the leader, each
as long as `barrier`'s; [hops.md](hops.md) has what was tried.

## Capacity

[docs/capacity.md](../docs/capacity.md) describes the scenarios.

### One machine under load

One run each, on one virtual machine with 32 AMD EPYC cores and one disk, which also ran the clients and nothing else. The commit
is `298234c` unless a row names another. No run was refused, lost, wrong or made twice.

| Command | Result |
| --- | --- |
| `day`, at `2363762` with `runs_per_worker=2` | All 2,000 runs in 17.1 minutes, with none restarted. The machine used 31.7 cores, and the scheduler's coordinator 0.04. |
| `burst`, three times at `6a8a3cb` | Acknowledged in 14 to 17 ms at p50, and in 35, 35 and 38 ms at p99. A small run waited 51 to 59 ms at p99. All runs had ended after 19 to 20 s. |
| `burst`, three times on another such machine | 133, 53 and 48 ms at p99, so the first missed the target. A small run waited 73 to 127 ms. All runs had ended after 84, 43 and 31 s. |
| `steady` | 20,000 runs over 77 s, which is 70% of the 371 a second that it measured with three coordinators. Submit to result took 1.2 s at p50 and 5.79 s at p99; leaving out sweeps, 0.045 s and 0.86 s. With 8 workers and the scheduler killed, 8 runs restarted, and p99 grew by 0.05 s; leaving out sweeps, by 1.3 s. |
| `mixed --set retention=20 --runs 200800`, at `6a8a3cb` | 473 s, or 425 runs a second. The coordinator used 1.4 cores. With the queue kept full like this, an acknowledgement took 0.25 s at p50 and 0.65 s at p99. Leaving out sweeps, a result took 12 s at p99, and the slowest 275 s. |
| `mixed`, shorter, on two other such machines | 631 runs a second over 110,000 runs at `6a8a3cb`, and 434 over 45,000. Acknowledged in 0.57 and 0.73 s at p99. |
| `wide` | 420,627 operations. 0.73 s compiling, and 1.14 s with upload, checks and download. The busiest worker sent 0.77 control packets an iteration, and 0.58 on 64 workers. |
| `inputs` | Stored at 703 MB/s, where one plain writer made 349. The second run sent 0.4 MiB. Peak memory: 208 MiB in the coordinator, 82 in the store, 271 in a worker. Once submitted, the first run took 6.0 s and the second 1.3 s. |
| `soak --workers 8`, at `2363762` beside other heavy work | Exact after 27 minutes and 7 attempts. Live data stayed at about 2.8 MiB, a worker at 20 MiB and the scheduler at 18. Three stores' files held 33 to 34 MiB in the first half, and 42 to 44 in the second. |
| `election --runs 100000 --seconds 2 --repeats 2` | 1.2 and 2.9 s from the kill to a new run's result. The scheduler had 109 MiB, and etcd a file of 95 MiB and up to 621 MiB of memory. |

#### What levels off

The number of retained runs, and with it etcd's file, levels off once `retention` applies. By
default that is after seven days: 140,000 runs at 20,000 a day. This is the longest `mixed` above, with runs kept for 20 s. Each figure is
the highest in an eighth of the time, in MiB.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Runs on record, queued ones included | 10,336 | 13,272 | 14,454 | 14,866 | 13,517 | 13,647 | 12,470 | 9,093 |
| The scheduler's memory | 150 | 195 | 214 | 223 | 247 | 245 | 253 | 277 |
| etcd's file | 24 | 29 | 39 | 39 | 39 | 41 | 41 | 41 |
| etcd's memory | 106 | 185 | 259 | 337 | 341 | 427 | 571 | 590 |
| The largest worker's memory | 44 | 45 | 62 | 63 | 61 | 75 | 76 | 109 |

Peak memory didn't level off in these eight minutes, which had ten days' runs at 20,000 a day, so that target is **missed**. The
store's disk was rising too, to 1.3 GiB, since it keeps an hour's inputs and results. Over [13 minutes](acknowledgements.md#thirteen-minutes-of-it), etcd's memory
stopped rising below 600 MiB, and the scheduler's went on, by about 7 MiB a minute.

#### Runs sharing workers

Runs an hour, and then the multiple of that with several at once. The first row has `--set runs_per_worker=16`, and the others 8.

| `sharing ...` | Alone | 2 at once | 3 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| `--seconds 4`: full `tidewell` on 64 workers | 5,208 | 1.20 | | 1.04 | 0.94 | 0.63 |
| `--workers 32 --seconds 2.5 --size steps=1 limit=200 newton_limit=3` | 57,723 | 1.31 | 1.61 | 1.60 | 1.92 | |
| The same with `--transport tcp` | 45,831 | 1.37 | 1.37 | 1.23 | 1.34 | |

One large run keeps 29 of the 32 cores busy, so there is little to gain, and eight or more at once lose throughput.

### Separate machines under load

Virtual machines with TLS and tokens. Their links are tunnels that use their cores, with a round trip of 2 to 3 ms, and their
processors differ. No run was refused, lost, wrong or made twice.

#### Eight machines of 8 cores

Three coordinators of 4 cores, and a client machine of 8. One run each, of commits from `6d7cee2` to `6a8a3cb`.

| Command | Workers | Result |
| --- | --- | --- |
| `day` | 64 | 3.0 minutes, with the workers' machines 95% busy. All runs but the first were [kept to one machine](light-runs.md), and executed for 1.06 s at p50. |
| `sharing --at-once 1 16` | 64 | 81 runs an hour one at a time, and 537 with 16 at once: 6.7x. Each run named all 64 workers. An earlier pass, when the links were quicker, gave 163 and 670: 4.1x. |
| `burst --collectors 2`, three times | 64 | Acknowledged in 588, 67 and 74 ms at p99. The first, which **missed**, was the cluster's first load. A small run waited 0.67, 0.13 and 0.13 s at p99. |
| `burst`, three times | 64 | **Missed:** 141, 254 and 73 ms, and 1.6, 1.1 and 1.5 s. The flood fetches its results over 512 new connections, which fill one coordinator's cores for 2 s. |
| `mixed`, with `retention=60` | 256 | 76 s, or 264 runs a second. The coordinator that the clients ask first was 85% busy, and the workers' machines under 20%. With the queue kept full, an acknowledgement took 3.4 s at p99. |
| `steady --seconds 108` | 256 | Submit to result took 2.5 s at p50 and 12.6 s at p99, sweeps included. With a worker killed every 10 s and the scheduler once, 2.4 and 8.8 s; 10 runs restarted. Single runs took 0.36 and 1.9 s, and then 0.25 and 2.8 s. |
| `wide` | 256 | 1.08 s compiling, and 2.15 s with upload, checks and download. The busiest worker sent 1.05 control packets an iteration, and 0.71 on 64 workers. |
| `inputs` | 64 | Stored at 47 MB/s, where one plain connection made 46. The first run then took 30 s. The second sent 0.4 MiB, and took 1.0 s. Peak memory: 309 MiB in a coordinator, 1,353 in a store, 292 in a worker. |

`soak --seconds 1900` had 16 workers on four other machines of 2 cores, three of them coordinators too. Four workers and the scheduler
were killed, and it was exact after 30.6 minutes and 6 attempts. These are the highest MiB on any machine, in each eighth of the time.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A worker's memory | 20.8 | 20.9 | 20.9 | 21.1 | 21.2 | 21.2 | 21.2 | 21.2 |
| A coordinator's | 18.9 | 19.2 | 19.2 | 19.5 | 19.6 | 19.6 | 19.6 | 19.6 |
| etcd's | 52 | 54 | 54 | 57 | 57 | 58 | 58 | 60 |
| The data directory | 146 | 147 | 147 | 166 | 166 | 166 | 166 | 167 |

#### 23 machines of 2 cores

One coordinator of 4 cores. One run each, of a commit from before light runs kept to one machine.

| Command | Workers a machine | Result |
| --- | --- | --- |
| `sharing --devices 46 --size steps=1 --at-once 1 8` | 1 | 568 runs an hour one at a time, and 2,844 with eight at once: 5.0x. |
| `fleet --size steps=1` | 45 | 1,035 workers made 866 runs of 64 in 608 s, with the machines 94% busy. No worker was lost and no attempt failed. The scheduler's whole coordinator used 0.26 cores. |

`scaling`, with 12 workers a machine. A run gets the fewest machines that will do, so its workers share 2 cores. The iteration's time
includes the run's set-up. Processor use is the mean over all 23 machines, read off samples 6 s long.

| Workers | Machines | One run: µs an iteration | Processors busy | Runs at once | Runs an hour |
| --- | --- | --- | --- | --- | --- |
| 8 | 1 | 1,525 | 5% | 68 | 30,621 |
| 16 | 2 | 5,483 | 8% | 34 | 11,744 |
| 32 | 3 | 4,576 | 11% | 16 | 5,863 |
| 64 | 6 | 5,560 | 21% | 8 | 2,207 |
| 128 | 11 | 8,150 | 36% | 4 | 884 |
| 256 | 22 | 12,306 | 67% | 2 | 546 |

With many runs at once the processors were 60% to 90% busy. This problem is small beside the network, so one machine is quickest.

## Recovery

`tests/faults/recovery.py --main-job` injects each fault three times into the main job, on 64 workers with default settings
and TLS. These are medians and ranges, in seconds. The 16 worker machines and three coordinators were network namespaces
on a shared 32-core AMD EPYC virtual machine, with their disks in memory.

| Fault | Iterating again | Work done twice |
| --- | --- | --- |
| A worker crashes | 0.21 (0.18 to 0.75) | 0.3 (0 to 1.8) |
| The leader crashes | 0.52 (0.46 to 1.03) | 0 (0 to 0.4) |
| A relay crashes | 0.29 (0.19 to 0.38) | 0.2 (0 to 0.3) |
| A worker machine dies | 0.28 (0.19 to 0.37) | 0.7 (0.1 to 0.8) |
| It is drained | 0.62 (0.35 to 0.68) | 0.7 (0.4 to 0.8) |
| It leaves, and another joins | 0.49 (0.39 to 0.59) | 0.5 (0.4 to 2.1) |
| A worker pauses | 3.3 (3.1 to 3.7) | 0 (0 to 0.6) |
| A worker is stuck | 3.7 (3.4 to 3.8) | 0.3 (0 to 0.6) |
| A worker machine is cut off | 3.3 (3.2 to 3.3) | 0.4 (0.2 to 0.7) |
| It can't receive | 3.5 (3.2 to 3.7) | 0 (0 to 0.1) |
| It can't send | 3.3 (3.1 to 3.4) | 0 (0 to 0.1) |
| Two worker machines can't talk | 3.9 (3.6 to 3.9) | 0.6 (0.1 to 0.9) |
| The scheduler's machine dies | 3.4 (3.3 to 4.6) | 0.1 (0.1 to 0.3) |
| It pauses | 3.7 (3.1 to 4.6) | 0 (0 to 0.1) |
| It is cut off | 3.5 (3.3 to 3.5) | 0 (0 to 1.7) |
| It is cut from the other coordinators only | 5.4 (5.4 to 5.6) | 0.1 (0.1 to 2.2) |
| No majority, counted from its return | 1.4 (1.3 to 2.2) | 1.4 (0 to 1.6) |
| All machines die, counted from their start | 2.5 (2.1 to 4.3) | 0.1 (0 to 0.9) |

Progress is seen through heartbeats, so the first figure can be half a second too high, and the second that much too
low. The second counts only work from before the fault. Without a majority, workers were idle within 6.4 s, and clients
had their error within 27 s. One crash of the leader was seen to take 1.03 s, which is over the stated 1 s unless the
heartbeat's delay is taken off.

## The store

Medians and ranges of three runs without TLS, on a 32-core AMD EPYC virtual machine with one ext4 disk, at a load
average of 28 to 56. All nodes and clients were in one process, on that one disk. The program and its command are
in `journal/alternatives/store_bench.cpp`.

| | One node | Three nodes |
| --- | --- | --- |
| Put 1 GiB (the disk alone: 205 to 530 MB/s) | 443 MB/s (411 to 567) | 161 MB/s (141 to 294) |
| Read 1 GiB, from the system's cache | 597 MB/s (562 to 743) | 558 MB/s (492 to 717) |
| 64 clients each put 100 KB, until the last is done | 31 ms (31 to 80) | 108 ms (66 to 119) |
| 64 clients each read 32 KB of one new 2 MB chunk | 17 ms (15 to 20) | 22 ms (13 to 28) |

## Importing

Processor times on a busy 32-core x86-64 machine. `tests/frameworks/measure_import.py` times the same graphs.

| Graph | Operations | Import | The framework's own tracing |
| --- | --- | --- | --- |
| JAX's `cg` | 34 | 0.06 s, with JAX's tracing | |
| JAX, 4,000 arrays in a loop | 40,269 | 1.1 s more | 7 s |
| TensorFlow, nested loops and conds | 46 | 0.006 s | |
| TensorFlow, `tidewell` (153,510 nodes) | 82,131 | 5.7 s | 51 s |

The imported `tidewell` gives the bits of the one that `ls.trace` makes, and sends the same number of data messages.

## Reading files

The best of three, on one thread of a busy 32-core x86-64 machine:

| File | `ls.read_inputs` or `ls.read_array` | `loomsplit run --local` | For comparison |
| --- | --- | --- | --- |
| CSV, 12 numbers | 0.02 ms | 14 ms | |
| CSV, 2 million numbers, 40 MB | 0.32 s | 0.58 s | `np.loadtxt` (1.24): 0.46 s |
| Matrix Market, 2 million entries, 66 MB | 0.49 s | 0.58 s | `scipy.io.mmread` and `tocsr` (1.10, one run): 2.1 s |
