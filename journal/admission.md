# Admission by cores

## The problem

One worker does the main job in 1.4 to 1.7 processor seconds. A saturated cluster spent 7 on it, and served fewer runs the more came. Slots knew nothing of cores: a worker took 3 runs, or 16 in a cluster of several machines.

## Where the seconds went

Two machines of two cores in namespaces, on a host that others overloaded. Each is one sample of 8 s or more with `perf`, in processor seconds a run.

| At once | Workers | Of that, generated code | Polling | The kernel |
| --- | --- | --- | --- | --- |
| 1, on one worker | 2.5 | | | |
| 4, on one worker each | 3.1 | | None | 0.2 |
| 12, on one worker each | 7.9 | 7.5 | None | 0.4 |
| 12, as the scheduler chose: mostly on all four | 13.2 | 7.9 | 2.4 | 2.2 |

So most was lost inside the same generated code. The job has 19 MB, and three of them took turns of 100 µs on each core. The rest came from widths that spanned machines. The machine has no hardware counters, so misses weren't counted.

**The limit** is the shared cache, and not the cores. With 64 workers on 32 quiet cores and 16 clients (`bench.load day --width`), a run held its cores for these seconds in all:

| Width | 2 | 4 | 8 | 32, with one client |
| --- | --- | --- | --- | --- |
| Core seconds | 10.0 | 5.9 | 5.8 | 5.0 |
| Runs a second | 3.1 | 5.3 | 5.4 | 4.3 to 4.6 |

Release 0.4.1 makes 4.1 to 4.5. Three times that needs 2.4 core seconds, which no width gives. It would take a job with less data.

## The design

| Part | Rule | Where |
| --- | --- | --- |
| Claims | A run of up to 20 s claims its cores, and the next waits. Claims run out, so a wrong guess costs seconds, and long runs share as before. | `placement/cores.h` |
| Short runs | They need no claim, and pass their own user's queue. | `Admission::let_pass` |
| Timings | Each graph's finished runs give its length, and its pace at each width. An untried width is hoped to be a fifth better, so it gets a try every two minutes. | `plans/timings.h` |
| The price of a core | With *n* other runs about, a second of all cores delays *n*(1+*n*) seconds of them. The mean of *n* halves in 1.5 s, so a lone run is soon wide again. | `Chooser::seconds_with` |
| Caches | A width at which a full machine would hold over twice its caches counts as twice as slow, if one run fits them. | `crowding_of_caches` |
| Turns | Attempts of 2 MiB or more take their turns of 50 ms on a worker alone, not three at a time. | `cores/run_queue.h` |

| Option | Verdict |
| --- | --- |
| One slot | Tiny runs wait for seconds. |
| Long runs claim too, and are set aside for others | Only reasoned about. It costs durable checkpoints, where turns on the worker cost nothing. |
| Any idle user's small run passes claims in the express slot | Only reasoned about. With hundreds of users, nearly every run is such a one. It passes sweeps, which is what the slot is for. |

## Measured

The first three rows are from namespaces on a host with one to four times as much to do as it had cores. Each figure is one play, and the first after the change lacks the rule for caches. The parts weren't timed apart.

| | Before | After | Aim |
| --- | --- | --- | --- |
| Main jobs a second at saturation on four cores, and each core's share of a lone worker's rate | 0.25, 0.40; 15, 13% | 1.59, 2.54, 1.99; 68, 79, 77% | 75% |
| At 1.1 main jobs and 15 tiny runs a second: main jobs' p50; tiny runs' p99 | 28 to 45 s; 0.4 s, on another day | 2.2, 2.2 s; 0.64, 0.58 s | 2.5 s; 0.5 s |
| Tiny runs' p99 while a worker machine dies; the scheduler | 4 to 37 s; 21 to 26 s | 1.4, 0.7 s; 5.2, 5.8 s | 5 s; 8 s |
| `day` on 32 quiet cores, by turns with 0.4.1, without the rule for caches | 4.3, 4.1, 4.5 | 5.1, 5.1, 3.8 | 13 |
| A lone main job executes for | 0.163, 0.167, 0.151 s | 0.165, 0.156, 0.154 s | No slower |

## Wrong guesses

- **Predictions tell short from long.** The compiler guesses 20,000 trips on purpose. An untimed run is now taken to make 5,000 iterations.
- **A run that has waited 2 s may share with whoever holds more.** Runs of two passed one of four, runs of one passed those, and all ran at once again. Only a claim that is 3 s old is passed so.
- **Timings alone find the best width.** In the third play of `day` they settled on two workers, the worst. Probably the wider runs were timed beside narrow ones that had emptied the cache. The rule for caches followed.
- **A cluster with no claim is idle.** Where each run takes all cores, there is none between two runs.

## Next

- [The next entry](leased-cores.md) found that the rule for caches never applied, and that the limit above was mostly the placing of threads.
- Teams with different heads don't take turns, so long runs of unlike widths still crowd a machine's caches.
