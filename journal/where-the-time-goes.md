# Where the time goes

## The question, before the machines were started

The main job with a billion points makes about half of MPI's rate on 64 machines, and one machine can't show why. How far is it from the limit of those machines' memory and links?
Do the teams compute, send or wait, and for what? Is the slowest team always the same one, which a spare could replace, or another in each iteration?

## Release 0.4.1

There were 64 virtual EPYC machines of 4 cores, on hosts that others share, with tunnels for links, and three coordinators.
The job is `python -m bench.large_job --devices 1024 --columns 32768 --limits 20 170 --phases`. Each column is one run, and all gave MPI's checksum.

**The limit** for 170 iterations is 4.8 s. An iteration must move 48 bytes for each of 2³⁰ points. The machines together moved 3,808 GB/s in a plain update, so that takes 13.5 ms.
It also needs one global sum, which took MPI 14.9 ms among 256 ranks. With even pieces the machine with 21 GB/s sets the pace, and the limit is 9.1 s. The median machine had 57 GB/s.
MPI's loop took 17.0 and 15.5 s.

| | By default | `--workers 256` | The same, again | The same, with no checkpoints |
| --- | --- | --- | --- | --- |
| Machines used | **32** | 64 | 64 | 64 |
| 170 iterations, seconds from submit to result | 20.4 | 23.2 | 21.3 | 21.1 |
| As a multiple of the limit | 4.2 | 4.8 | 4.4 | 4.4 |
| The rows below are from a run of | 170 iterations | 20 | 20 | 20 |
| **Seconds until half, 90% and all had finished** | | | | |
| Compiling and loading | 0.02, 0.03, 0.03 | 0.22, 0.25, 0.28 | 0.06, 0.07, 0.09 | 0.13, 0.13, 0.14 |
| The work before the loop | 0.19, 0.20, 0.20 | 1.01, 1.01, 1.02 | 0.91, 0.92, 0.93 | 0.43, 0.43, 0.45 |
| The loop | 20.12, 20.13, 20.14 | 3.95, 3.96, 3.98 | 3.73, 3.74, 3.76 | 3.42, 3.43, 3.45 |
| The work after it | 20.14, 20.15, 20.19 | 3.96, 3.98, 4.03 | 3.74, 3.76, 3.78 | 3.43, 3.45, 3.51 |
| The result was in hand | 20.4 | 4.3 | 3.9 | 3.6 |
| **Percent of the loop, until 90% had finished: the median machine (least to most)** | | | | |
| Computing | 49 (40-82) | 27 (17-69) | 25 (19-66) | 21 (14-67) |
| Waiting for a sum or a decision | 49 (16-58) | 62 (29-75) | 59 (31-76) | 68 (22-79) |
| Waiting for a halo | 0.5 (0-9) | 7 (0-37) | 10 (0-32) | 7 (0-38) |
| Sending, receiving and choosing work | 0.9 (0.6-1.9) | 0.6 (0.4-1.6) | 0.5 (0.3-1.6) | 0.5 (0.3-1.3) |
| **Milliseconds of an iteration: typical, and the slowest 1%** | | | | |
| From one to the next | 106, 241 | 125, 462 | 119, 435 | 170, 185 |
| The median machine computes | 58, 62 | 31, 179 | 32, 46 | 32, 38 |
| That iteration's slowest machine computes | 91, 215 | 95, 445 | 85, 356 | 114, 167 |
| Machines that were slowest at some time | 12 | 4 | 9 | 6 |
| **By the kernel's counters, in the run of 170: percent on the median and the worst machine** | | | | |
| Disks were busy | 0, 0.2 | 0, 0.3 | 0, 0.6 | 0, 0 |
| Cores were in the kernel, tunnels included | 4, 12 | 14, 22 | 15, 22 | 9, 16 |
| The host took cores away | 0.4, 38 | 0.9, 34 | 1.5, 27 | 0.6, 31 |

The last three rows of the first column count all 64 machines. A wait is put down to the first packet that arrives in it. Time in which a team's members wait for each other counts as computing.

**Why the last were last.** No phase has a long tail, since every sum brings all machines together. The tail lies inside each iteration: the slowest machine computes three times as long as the median one, with the same work and no fault.
Those are the machines whose hosts take cores away. In all four columns, the machine that was slowest most often was among the four that lost most to their hosts in the long run. They change within a minute: of the six that lost most in the first run
on 64 machines, two were among the six in the last. So a spare helps only if moves take seconds, and a team must not wait for its robbed core.

**What follows, by size.** Of the 125 ms of an iteration:

| Milliseconds | Cause | Remedy |
| --- | --- | --- |
| About 60 | Waiting for the slowest machine | Members take tiles as they become free. Then uneven pieces, or a spare. |
| About 30 | Two global sums | One, by forecasts |
| 32, where 14 would do | The median machine moves 88 bytes a point | Fewer passes, streaming stores |
| Not told from noise, but 5 points of all cores' time | Checkpoints | Streams |

Twice MPI's rate is 48 ms an iteration. That is below the 53 ms that even pieces allow on these machines, so it can't be reached here without giving slow machines less.

**Also found.**

- The default took only 32 of the 64 idle machines, and for one run of 20 iterations 16, which doubled its time to 7.6 s. A second default run of 170 took 24.0 s. Half the machines are no slower today, so the choice will only cost once the stalls are gone.
- A first iteration that touches fresh memory takes up to six times as long, and the first run's work before the loop took 1.4 s where a later one's took 0.2.

**What failed.** A timeline keeps 20,000 events a team, and the runs of 170 iterations passed that in all but the first column. I saw so only after giving the machines back, which is why three columns have the short run's figures.

## With tiles, streaming stores and streamed checkpoints

**The question, before the machines were started.** One machine can't imitate hosts that take cores away unseen, or 64 tunnels that are all full at once.
Do tiles bring the slowest machine of an iteration nearer to the median one? Does a checkpoint of 384 MiB a machine now count in about the slowest link's bare time, and what does a loss cost?

These were other machines, on more crowded hosts, so compare only within this section. The new build is `5243f8ab`. It ran first, then MPI, then 0.4.1, and then the new build again. All gave MPI's checksum.

**The limit** is 32 ms an iteration: 17 for 48 bytes a point at these machines' 3,038 GB/s, and 15 for a sum, as timed on the earlier machines. That is 5.4 s for 170 iterations.

| `--workers 256` | 0.4.1 | New |
| --- | --- | --- |
| 170 iterations, seconds from submit to result | 39.7 | 33.5, 29.7; 31.1 with no `--workers`; 23.3 with no checkpoints |
| Iterations a second | 4.4 | 5.1, 5.7; 5.6; 7.7 |
| Over MPI's 8.5; over its expert variant's 10.8 | 0.52; 0.41 | **0.60 to 0.67**; 0.47 to 0.53 |
| The rows below are from one run of 60 iterations, which took | 12.5 s | 9.0 s, or 4.7 times its limit |
| **Seconds until half, 90% and all had finished** | | |
| Compiling and loading | 0.05, 0.06, 0.07 | 0.04, 0.05, 0.05 |
| The work before the loop | 0.39, 0.41, 0.42 | 0.27, 0.27, 0.28 |
| The loop | 12.13, 12.17, 12.19 | 8.75, 8.76, 8.80 |
| The work after it | 12.15, 12.20, 12.22 | 8.76, 8.78, 8.82 |
| **Percent of the loop, until 90% had finished: the median machine (least to most)** | | |
| Computing | 26 (17-66) | 24 (17-67) |
| Waiting for a sum or a decision | 67 (29-81) | 61 (30-78) |
| Waiting for a halo | 4 (0-16) | 11 (0-32) |
| Sending, receiving and choosing work | 0.7 (0.3-2.9) | 0.6 (0.4-2.7) |
| **Milliseconds of an iteration: typical, and the slowest 1%** | | |
| From one to the next | 191, 274 | 136, 241 |
| The median machine computes | 49, 53 | 33, 48 |
| That iteration's slowest machine computes | 149, 206 | 114, 241 |
| Machines that were slowest at some time | 11 | 10 |
| **By the kernel's counters: percent on the median and the worst machine** | | |
| Disks were busy | 0, 1 | 0, 3 |
| Cores were in the kernel, tunnels included | 10, 17 | 3, 8 |
| The host took cores away | 4, 47 | 2, 46 |

**The median machine gained 1.5 times, but the tail stayed.** The slowest machine still computes 3.5 times as long as the median one. We had guessed that its host takes one core, which tiles would cover.
But the five that were slowest most often lost 39 to 46% of *all* their cores' time, and were idle for another 31 to 41%. So they lost two thirds of the time that they asked for, which explains the factor by itself. No dealing within a machine can mend that.
This build also had a fault by which a team's threads could wait for a stopped fellow while tiles were free. What that cost here is unknown.

**Checkpoints cost a quarter of the pace** (5.7 against 7.7), on links whose tunnels need the cores that those hosts take.

`python -m bench.losses --workers 256 --points 4000000 --trips 900`, with a spare, and four cuts of power about a minute apart:

| | |
| --- | --- |
| 384 MiB by bare TCP, with all sending: the median link, the 90th percentile and the slowest | 2.5, 4.7 and 12.4 s |
| The first checkpoint counted after | **34 s,** or 2.7 times the slowest link's time. The aim is 1.3. |
| Iterations a second: with no checkpoints; while that one was in flight; between the losses | 4.03; 2.94; 3.3 to 3.9 |
| Work at risk | 34, 21, 16 and 18 s |
| Iterating again after | 6.1, 4.4, 4.9 and 5.5 s, each time on 64 machines |
| Back at its iteration after | 43, 29, 20 and 26 s |
| Useful time at one loss in ten minutes, by the benchmark's reckoning: without the checkpoints' cost; with it | 96.6%; **59%** |
| The result's digest | That of the undisturbed run. The benchmark's time limit cancelled the run near its end, so it was also resumed once. |

Both shares are rough. The first takes the pace during a checkpoint for the undisturbed one, and the second rests on that one checkpoint. From the paces between losses and 30 s for a loss, it would be 78 to 92%. None is 95.
Release 0.4.1 wasn't run through this on these machines.

## With pipelines, forecasts and checkpoints spaced by useful time

**The question, before the machines were started.** On one machine the heavy job now makes one pass. Four cores aren't bound by their bus, so does that pay on 64 such machines, and does the compiler choose it there?
Does one sum an iteration shorten the wait for the slowest machine? Do a short run's checkpoints now cost nothing, and do larger writes bring a checkpoint near the slowest link's bare time, on real tunnels?

These were other machines again, and the build was `38c89fa6`. Release 0.4.1 wasn't run on them. All runs gave MPI's checksum. **The limit** is about 32 ms an iteration, by the earlier machines' figures.

| 170 iterations | Seconds from submit to result | Iterations a second | Over MPI's 9.0, from one run |
| --- | --- | --- | --- |
| `--workers 256`, three runs | 25.0, 22.0, 25.7 | 7.3, 7.9, 7.3 | **0.81 to 0.88** |
| By default, which took the same 64 machines | 24.2 | 7.1 | 0.78 |
| On 48 machines, with the 17 that the last run waited for most drained by hand | 18.2 | 10.0 | 1.11 |

| One run of 60 iterations, with a timeline, which took 10.1 s | |
| --- | --- |
| **Seconds until half, 90% and all had finished** | |
| Compiling and loading | 0.07, 0.08, 0.08 |
| The work before the loop | 0.23, 0.24, 0.25 |
| The loop | 9.74, 9.76, 9.78 |
| The work after it | 9.76, 9.77, 9.81 |
| **Percent of the loop: the median machine (least to most)** | |
| Computing | 22 (15-59) |
| Waiting for a sum or a decision | 63 (35-78) |
| Waiting for a halo | 12 (0-29) |
| Sending, receiving and choosing work | 0.6 (0.3-3.7) |
| **Milliseconds of an iteration: typical, and the slowest 1%** | |
| From one to the next | 154, 222 |
| The median machine computes | 34, 41 |
| That iteration's slowest machine computes | 113, 153 |
| Machines that were slowest at some time | 14 |

**The gain is that a short run takes no checkpoint.** The median machine computes as long as before. By the profile's lines it still makes three passes, so the price seems to have declined the forecast for four cores; I didn't read the plan.
That price knows the median machine, and not that each sum waits for the slowest. The slowest few stayed the same over two runs, and leaving them out gained 1.4, but a run of 25 s ends before the scheduler has judged them. `health` named none after six such runs.

`python -m bench.losses --workers 256 --points 4000000 --trips 900`, with four cuts of power a minute apart, twice. Both runs had the undisturbed digest.

| | The machines come back | They stay away |
| --- | --- | --- |
| Faults that the scheduler had seen before | Four | None |
| 384 MiB by bare TCP, a few minutes before: the median link and the slowest | 2.6 and 6.8 s | The same |
| A checkpoint counted after | **8.8 and 8.7 s,** or 1.3 times that | None had in the first 64 s |
| It cost | 3.4 and 3.3 s, or 15% at that rate of faults | |
| Work at risk | 22, 2, 27 and 6 s | All of the first 64 s |
| Iterating again after | 6.5, 8.3, 4.4 and 6.7 s | Its restarts loaded for 49 s in all |
| Back at its iteration after | 28, 13, 32 and 14 s | 207 s, after all four |
| Useful time, as it ran | 74% | 45% |
| At one loss in ten minutes, by the benchmark's reckoning: without the checkpoints' cost; with it | 96.1%; **81%** | |

The second column came first, and by my mistake: the cuts emptied those machines' unsynced configuration. So after the spare, three losses each needed a narrower plan.

**Also found.** Seven of the eight losses [cost two attempts](bugs/restart_takes_the_lost_machine_again.md). And `work_at_risk` once said 232 s, where no loss cost over 27; I didn't find why.

## With measured lags, one pass on four cores, and fewer packets

**The question, before the machines were started.** Hosts that take whole machines' time can't be imitated faithfully. Does the scheduler now find those machines within a run, and is it better to leave them out or to give them smaller pieces?
Does the one pass with one sum pay there? What do the other wide programs gain from fewer packets, against 0.4.1 on the same machines?

These were other machines again, with links of 15 to 46 MB/s. Every run had the bits of 0.4.1's, which agree with MPI's checksum to 14 digits. **The limit** is about 32 ms an iteration, or 5.4 s, by the earlier machines' figures.

| 170 iterations, seconds from submit to result | In the order that they ran | MPI's loop over that |
| --- | --- | --- |
| MPI's loop, after the first build and amid the second | 17.6, 18.1 | |
| 0.4.1, with `--workers 256` | 32.9 | 0.54 |
| `ae369d01`, with `--workers 256`: smaller pieces only | 17.8, 18.1 | 1.0 |
| `ae369d01`, by default: 55 to 58 machines | 19.4 with no lag known, 17.1, 14.5 | 0.9 to 1.2 |
| `57fc9ab5`, by default | 18.2 with no lag known, 19.7, **11.3, 10.9, 11.9,** 18.4 | **0.9 to 1.7**; the median is 1.2 |
| The machines that those took | 64, 60, 49, 47, 55, and 50 after beginning again | |

Between the builds, slow machines got smaller pieces still, and `x` moved into the one pass.

| One run of 80 iterations, with a timeline | `ae369d01`, after three idle minutes | `57fc9ab5`, after four runs |
| --- | --- | --- |
| Machines with a piece; seconds to the result | 64; 12.6 | 45; 5.6 |
| **Seconds until half, 90% and all had finished** | From the first event | From submitting |
| Compiling and loading | 0.09, 0.15, 0.29 | 0.46, 0.49, 0.51 |
| The work before the loop | 1.37, 1.38, 1.39 | 0.61, 0.65, 0.66 |
| The loop | 10.82, 10.84, 10.84 | 5.28, 5.33, 5.34 |
| The work after it | 10.84, 10.85, 10.99 | 5.30, 5.34, 5.36 |
| **Percent of the loop: the median machine (least to most)** | | |
| Computing | 27 (7-82) | 56 (32-69) |
| Waiting for a sum or a decision | 67 (14-91) | 42 (22-66) |
| Waiting for a halo | 3 (0-41) | 1 (0-16) |
| Sending, receiving and choosing work | 0.8 (0.4-2.4) | 1.7 (0.7-2.8) |
| **Milliseconds of an iteration: typical, and the slowest 1%** | | |
| From one to the next | 98, 489 | 51, 174 |
| The median machine computes | 25, 145 | 30, 55 |
| That iteration's slowest machine computes | 94, 447 | 44, 168 |
| Machines that were slowest at some time | 11 | 26 |

**Leaving machines out beats smaller pieces, and the tail goes once a quarter are out.** Then a typical iteration is twice as quick as MPI's mean one. But it took two runs to learn that many, and machines turn slow within minutes, so half the runs gained nothing.

| `bench.wide --clusters 64x4`, ms an iteration | 0.4.1 | `ae369d01`, with uneven pieces | `8940656e` | `57fc9ab5` |
| --- | --- | --- | --- | --- |
| `implicit_heat` | 149 | 90 | | 76 |
| `hub_ranks` | 557 | 919 | 558 | 1,501, 667, 551 |
| `drifting_charges` | 7,241 | 7,729 | | 4,242 |

Each is one run. The last column's first runs also compared bits. Uneven pieces hurt the programs that their links bind, so those keep even ones since. I don't know why one run of `hub_ranks` took 1,501.

`bench.losses --workers 256 --points 4000000 --trips 900` on `8940656e`, with four cuts of power 55 s apart, gave the undisturbed digest, and each cut cost one attempt. But **only 43% of it was useful.** Its pieces were uneven, its spare was the slowest machine,
and after the first cut it made 0.7 to 3.1 iterations a second, where it had made 5.1. I first suspected Reno. With even pieces and one cut, that build and `582655d2` were alike: 4 a second before, iterating 3 s after the cut, and then 3 a second,
with checkpoints that counted after 9 to 17 s. Neither had a checkpoint in its first 54 s. So the cheaper checkpoints gained nothing that these links show, and no useful share at one loss in ten minutes came of these runs.
The restart [gave the slow spare a full piece](bugs/restart_gives_a_slow_spare_a_large_piece.md). That has been mended since, but not run on such machines.

## On one machine

The heavy main job on 32 idle EPYC cores, with checkpoints on, beside Open MPI at its best. Each figure is the median of three turns, with their range. The new build is `09046f4a`, with the profile in it.

| | 0.4.1 | New |
| --- | --- | --- |
| Seconds from submit to result | 11.1 (11.0-11.3) | **6.87** (6.86-6.90) |
| Milliseconds an iteration | 30.5 (30.0-30.6) | 18.1 (18.0-18.3) |
| Its rate over MPI's | 0.99 (0.98-1.04) | **1.70** (1.66-1.73) |
| The small job: a new graph | 0.307 (0.304-0.318) | 0.298 (0.293-0.304) |
| A seen one | 0.197 (0.195-0.202) | 0.193 (0.183-0.205) |

With tiles and streaming stores alone, at `bd835c37`, the heavy job made 1.18 (1.12-1.24) on a noisier host, where 0.4.1 made 0.98. The aim of 2 needs 15 ms.

At `4352c806`, on another such machine, again with three turns beside 0.4.1. Its cores lack AVX-512, so nothing was woven.

| | 0.4.1 | New |
| --- | --- | --- |
| The heavy job: seconds from submit to result | 11.3 (11.2-11.5) | **6.6** (6.5-7.2) |
| Its rate over MPI's | 1.02 (0.97-1.05) | **1.76** (1.66-1.85) |
| The small job: a new graph | 0.39 (0.37-0.43) | 0.39 (0.35-0.41) |
| A seen one | 0.22 (0.22-0.27) | 0.22 (0.21-0.22) |
| `bench.load day --runs 240 --inputs 1`, runs a second, with no restart | 4.33 (4.32-4.36) | **8.8** (8.7-8.9) |
| PETSc's time for an iteration of CG over ours, on 8 cores: `p7:160`; `p27:100` | Not run | 1.27 (1.15-1.31); 1.15 (0.88-1.33) |
| `mesh:100`; `block:52` | Not run | 1.53 (1.52-1.78); **0.53** (0.41-0.67) |

## What stands in the way

1. **Machines that turn slow.** A run is quick only if they were known before it began, or it begins again soon. The set changes within minutes.
2. **Writes.** On 32 cores the one pass is within a tenth of what the bus takes for its three written arrays. Twice MPI needs [iterations that store nothing](weaves.md).
3. **Checkpoints on slow links** take a quarter of the time when faults are frequent. Even replaying a lost share would [reach only 93%](cheap-losses.md).

## Other figures with pipelines

At `1af5d28b`, on 32 idle EPYC cores, three turns each. Only the first row ran beside 0.4.1. No answer was wrong.

| | | The aim |
| --- | --- | --- |
| `bench.load day --runs 240 --inputs 1`, runs a second | 4.2, **2.9** and 4.4; 0.4.1 made 3.7, 3.3 and 3.7. The slow turn mostly chose two workers, and restarted 17 runs. | Three times 0.4.1 |
| 2 GiB and a loss every 20 s, for 80 s: useful time; from the second loss on | 52, 55 and 57%; 57, 63 and 64%. At `bd835c37` another machine gave 59 to 75%, so this may be a regression. | 70% |
| Tiny runs among main jobs on four cores: the worst second's median after a worker machine dies; after the scheduler does | 0.04 to 0.08 s; 4.8 to 4.9 s. The percentiles weren't kept. | A p99 of 5 s; 8 s |
| `bench.stencils`, ms an iteration: Jacobi in 2D and 3D; waves | 1.46, 2.80; 1.86, 4.67. [Without pipelines](pipelines.md), 7.05, 8.94; 9.47, 11.9. | 2.5 times a plain sweep |
