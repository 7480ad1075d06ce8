# Teams on crowded cores

## The problem

Beside 24 busy programs on 32 cores, the main job took 0.9 to 1.5 s, or five to seven times as long as alone. Its share of the cores allows about twice. A team of 32 that was forced onto 6 cores took ten times
as long as a team of 6. And on [64 virtual machines](separate-machines.md), each block waited 5 ms for the slowest team, where the median one took 0.7.

Waiting threads already took the steps of absent ones, but any of them did, a step at a time. So an absent thread's 320 KiB of rows wandered from cache to cache.

## What was built

- **A roster** (`cores/roster.h`) deals absent threads' members out evenly, and they stay there until the next change. A team has no more threads than its process has processors.
- **Shifts** (`cores/shifts.h`). The system takes a shared core for about 3 ms at a time, at a moment of its own. With 24 such cores that is four times a millisecond, and the team waits 0.1 to 0.2 ms each time.
  So threads on shared cores all work for 1.6 ms in every 4, and sleep through the rest, while those on free cores carry on. They have then had less than their share, and get their cores back as they wake.
  Since Linux 6.12 that also takes asking for a shorter turn than others have. Earlier kernels weren't tried.
- **The caller's thread seeks a free core,** since no stay can begin without it. Whoever lived there trades places with it.
- **Members stay bound.** A head that lost time to its host used to avoid its own core, and so shared a bound member's. After four losses it unbound all, and threads then woke on one another's cores.
  One thread doing all eight shares would take the 5 ms that were seen. That is read from the code, and not measured.

## What each gains

Seconds from submit to result for a seen graph, on 32 EPYC cores, as the median of three runs in each of three turns. Alone it took 0.21 to 0.24. The host was overloaded for parts of the first and third turns.

| | 24 busy programs | 4 | 40 |
| --- | --- | --- | --- |
| Before, on another day | 1.31, 0.98, 0.94 | | |
| The roster | 0.80, 0.56, 0.54 | 0.28, 0.30 | 0.74, 0.97 |
| And shifts | 0.63, 0.59, 0.40 | | |
| And a free core for the caller | **0.60, 0.39, 0.42** | 0.55, 0.28, 0.30 | 0.67, 0.93 |
| Shifts of 1.3 ms in 4 | 0.57, 0.43, 0.49 | | |
| Of 2.2 ms in 5.4 | 0.81, 0.40, 0.40 | | |

The team of 32 on 6 cores went from 8.5 and 9.2 s to 1.1, where a team of 6 takes 0.9.

On 64 machines the heavy job then made 25.1, 29.8, 24.8 and 28.8 iterations a second, beside MPI's 22.0, where it had been level. That build had other changes too.
The slowest team of an iteration computed for 13 ms, and the median one for 4.2. Five machines were the slowest in five of six iterations.

## Teams beside teams

Shifts made `bench.load day` slower. Its 64 workers on 32 cores form four teams of 16, which took one another for busy programs, and all slept. So heads now post on the scoreboard how many threads they want.
If that is more than the cores, each team uses one thread in two, or in three, and none is bound.

| | 0.3.0 | With shifts | And sharing the cores out |
| --- | --- | --- | --- |
| `day --runs 64`, runs a second | 1.93 | 1.19, on 13 cores | 2.99, 2.57, 3.23, on 27 |
| Two teams of 6 on 6 cores, seconds a run of 0.15 | | 0.29-0.41 | 0.13-0.15 |

The last figure was 0.23 to 0.31 while both heads stayed bound to the first core. Teams of two separate clusters can't see each other, and still take shifts.

## Wrong guesses

- **`nested` on 64 workers and 32 cores** had once taken 15 s, and was thought to be such a team. It has no teams, and the plan of release 0.3.0. On quiet cores both take 2.6 to 3.0 s, in three turns.
  With 12 workers on 6 cores beside five busy programs, both are over ten times slower than alone. So that machine was loaded, and **separate workers beside busy programs remain slow.**
- I meant to tell another program from a second team by whether it took the core by force or by an offer. But the system also changes turns at an offer, so only the length of the absence tells.

## Not built

Nothing helps while a host has stopped a virtual core within a step. The step updates in place, so no other thread can do it again.
