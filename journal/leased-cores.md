# A busy machine's teams lease their cores

## The problem

`bench.load day` made 2.9 to 4.8 runs a second on 32 cores, where the aim is three times release 0.4.1's 3.3 to 4.5. [Admission](admission.md) had concluded that no width needs under 5 core seconds, and blamed the shared cache.

Figures are from 32 quiet virtual EPYC cores with 512 KiB of L2, on two hosts. Each is one play, and only those of one host compare.

## The roofline

Separate clusters, each confined to its own cores, ran the main job at once. That leaves out the scheduler's choice, the gaps between runs and the clients.

| Clusters × cores | 1 × 32 | 2 × 16 | 4 × 8 | 8 × 4 | 16 × 2 | 1 × 1 |
| --- | --- | --- | --- | --- | --- | --- |
| A run executes for, s | 0.16 | 0.23 | 0.38 to 0.43 | 0.73 to 0.93 | 3.5 to 7.2 | 1.44 |
| Runs a second | 6.3 | 8.6 | **9.9** | 9.6 | 2.9 | 0.7 |
| One cluster with `--width`, before | 4.3 | 4.2 | 5.3 | | 3.1 | |

The 32 cores are [16 real ones](main-job-by-the-microsecond.md), so a lone worker's 1.44 s would give 11 runs a second. **Three times 0.4.1 is therefore at the machine's limit or beyond,** unless the loop itself gets quicker.
The loop goes through 10.5 MB. Eight copies stay in the caches, and sixteen come from memory.
Neighbouring numbers of virtual cores meant nothing: a line took 35 to 70 ns to some and 200 to 260 to others, and which ones changed within a minute. Cores dealt by stride gave 9.6 for 9.9.

Clients, coordinator, store, etcd and compiles together had under 3% of `perf`'s samples. So neither the benchmark nor the coordinators are the limit.

## Where the rest went

**Teams got in each other's way.** Only an attempt that filled the machine was bound. Four teams of 8 were left to the system, and a thread that moves off a fellow's core doesn't know of other teams'. The cores idled for 15% of the time while runs waited.
Now teams that fill over half of a machine between them lease cores on the scoreboard, and are bound there (`cores/teams.cpp`). A lone narrow team stays unbound, as do teams with more threads than there are cores.

**The rule for caches had never applied,** as it [went by the wrong bytes](bugs/crowded_caches_went_by_booked_memory.md). So each day began with 16 runs on two workers and 16 on one, for about 10 s, and sometimes stayed at two.
It now goes by the loop's working set, and its penalty is the square of the overflow. That is fitted to one point: 2.8 for two workers here, where 2.6 to 3.3 was measured. A flat 2 would have lost to the hope for an untried width.

**The restarts were moves.** A run that was slow on one worker "should be 30.2 times quicker on 32 workers", and took those whatever others had claimed. That is the reason in all three that I saw again; the 17 of the earlier turn weren't kept.
A run that holds a claim now stays where it is while others hold some too, unless it has restarted or a machine is slow.

| The second host | Runs a second |
| --- | --- |
| 4 × 8 separate clusters | 7.8 |
| `--width 8`, without leases; with | 5.0; **7.3** |
| `--width 4`, with leases | 8.0 |
| `--runs 240 --inputs 1`, with leases, before the rule for caches was mended | 6.4, 6.6 |
| The whole day of 2,000 runs and 50 inputs, likewise | **8.3** |

The mended rule hasn't been timed on 32 cores. With a worker that claimed to have 32, a real compile's first 16 runs were given 4 and 8 workers, with either size of L2.

Binding might have lost beside other programs, but it gained there too. On four cores of a busy host, four runs with `workers=2, team=2` took 2.2 to 2.6 s, against 3.0 to 3.3 at `582655d2`, in three turns.
Beside one busy loop they took 3.4 to 3.8 s, against 6.2 to 8.9.

## Small runs on one machine

A worker had 3 slots, and a tiny run holds one through two commits and two writes. So few runs shared a commit, and the busiest user queued while the worker idled.
After eight short runs of a graph in a row, its runs take no slot for their first 0.75 s, up to 16 on a worker. One short run isn't enough, since it may be a trial before a sweep of long ones.
Nor are eight, so a run that [turns out long](bugs/long_runs_keep_no_slot.md) takes a slot after all, or waits for one.

| `capacity.py tiny`, with one worker and two cores for three coordinators | Runs a second | p99, s | Coordinators' ms a run |
| --- | --- | --- | --- |
| Before, on a busy host | 42, 44 | 6.0, 6.0 | 43, 42 |
| With up to 32 on a worker, there | 82, 97 | 1.1, 0.9 | 22, 20 |
| With 16, on a quiet host | 75, 96 | 1.1, 0.8 | |

Two smaller costs went with it, and weren't timed apart. A storage node parsed and hashed its label twice for each write, and each hash looked SHA-256 up: about 2.5% of the coordinators' samples together.
With four workers on a quiet host, a run then cost 10.7 and 10.7 ms, but **21.6 in the cluster's first 8 s.** The store has 7 of those 11 more. Three clusters' files had just been deleted from an ext4 without a journal,
and on such a disk `open` had up to a third of the store's samples, in part in its search for an inode. That this explains it all is a guess. Handshakes had a fifth of a coordinator's samples, with the P-384 that this system's OpenSSL prefers.

| Not built | Why |
| --- | --- |
| Reports share a chunk | It would save about 1.3 ms, by the profile. But users' quotas would count each other's bytes, and a deleted run's report would outlive it. |
| A log that shares the store's syncs | They are 8% of the samples. Every acknowledged chunk would depend on a new format and its replay. |
| Users' connections put slow curves last, as members' do | Their order is the site's to set. |
| A new scheduler inherits timings and claims | It has timings again after each graph's first run, and tiny runs' p99 after its death is within the aim. |

## Wrong guesses

- **The shared cache is the limit at every width.** It is from two workers down. At 4 and 8, a third to a half was the system's placing of threads.
- **A unit test shows that a rule applies.** Its fake plan booked exactly the bytes that it used.

## Next

- Time `day --runs 240 --inputs 1` with the mended rule, by turns with 0.4.1.
- Four machines of one core served 1.43 main jobs a second, with the last wave's idle time. A run took 2.63 processor seconds, and 1.48 alone: **56%, where the aim is 75.** Their 42 MB overflow one shared cache, and no width helps across machines.
- Main jobs' calm p50 of 3.2 to 3.8 s had three such clusters on one host, and so twelve runs in its caches. Measure it alone.
- A small run that isn't short still waits for one claim's end.
- Separate workers of a narrow run lease nothing.
