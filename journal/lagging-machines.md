# Pieces for machines that lag

## The problem

[On 64 virtual machines](where-the-time-goes.md) the median one computed for 34 ms of an iteration, and the slowest for 113, of 150. Draining 17 by hand gained 1.4 times.
The rules for [grey machines](grey-machines.md) need 16 s of proof at that width, so a run of 25 s ended first, and the next knew nothing. With all at the median's pace, an iteration would take about 70 ms.

## The options

| | Verdict |
| --- | --- |
| Less proof for grey machines | Only reasoned about. It knows in or out, so a machine of 1.7 still sets the pace or is wasted. |
| Steal time in heartbeats | Not built. It shows only while a machine is busy, and misses crowded memory. |
| Lags in the forecast's target | Only reasoned about. Each change would cost every graph a new search, the smallest too. |
| **Lags as the last step of `choose`** | Built. The width is chosen as before. One more plan is compiled for the quick machines, with [paces](uneven-machines.md), if that should gain a tenth and repay its compile. |

**Measuring.** A prediction now has each rank's work on alike cores. A lag is a machine's time for that work over the median's, so it can be measured under any cuts, and a machine with a small piece shows that it is well again.
Work that depends on data would be taken for a lag, so plans with users' branches, exchanges, or loops on a few ranks measure nothing.

**Cuts.** Machines are sorted by pace, so a grid wastes little. For a billion points on 43 to 64 machines, of which 18 lag, the busiest rank had 1.01 to 1.18 times its exact share. Each plan took 0.3 to 0.5 s to compile.
A plan that gains nothing, as with one device a machine, is dropped once it is compiled.

**Getting there.** A run's length is unknown, so it is taken to be 25 s, or twice its age. The run takes the cheaper of beginning again and a checkpoint. Under 15 s it never pauses for one: the first version did, and a pause that was priced at about 1 s took 10, since slow machines also send slowly.

## Measured

On 64 virtual machines, with a billion points and 170 iterations, from submit to result. Each is one run, in this order. The earlier build took 22 to 26 s on other machines, and MPI's loop took 17.6 s on these.
This was before the caution of 1.3 below, and runs were taken to last 15 s.

| | Machines | Seconds |
| --- | --- | --- |
| By default, with nothing known | 64, and 58 after beginning again | 19.4 |
| By default | 55 | 17.1 |
| `workers=256`, so with smaller pieces only | 64 | 17.8 |
| By default | 57 | 14.5 |
| `workers=256` | 64 | 18.1 |

**What is left is machines that turn slow.** One to five did so in each run. Most had lagged by 1.2 to 1.4 before, so a piece now goes by the lag to the power of 1.3. Of eight that were slow, three still were four minutes later.
In a run after that pause, none of the eight with the smallest pieces set the pace. A new one computed for 87 ms, where the median took 25. That run didn't begin again, probably since its two cold iterations took 2.4 s of its supposed 15.
Single iterations are noisy too: without that run's eight slowest, the slowest machine's mean was 37 ms, but each iteration's slowest took 53.

Scripted workers around the real scheduler (`lags_test.cpp`) have those times, with ten slow machines of 65, of which one changes every 12 s. Compiles and restarts are free there. Twelve runs took 18.6 s each, and 25.9 s without lags.

With real processes, 12 machines in namespaces each had a quarter of a core by cgroup. Two had 3.3 times less, and one 1.7. The host was busy, and all runs gave one checksum.

| Seconds for 100 iterations | Before | Now |
| --- | --- | --- |
| No machine is slow | | 6.8 to 8.7, in one attempt |
| The first run that meets them | 34, 42 | 10, 16, 21, 30 |
| The next | 9.6, 13.6 | 7.4, 8.0, 10.4 |

The 30 s was probably a first checkpoint at 2 s. That starves the slow machines, and nothing is measured meanwhile.

## Swaps

A restart [gave a slow spare a large piece](bugs/restart_gives_a_slow_spare_a_large_piece.md), and a run with 384 MiB on each machine waited for one of them for 50 s, beside an idle spare.

| For a restart | Verdict |
| --- | --- |
| Go back to even pieces | Only reasoned about. All the state travels, for 9 to 17 s on those links, and again for the next cuts. |
| Count a lag as strain | Only reasoned about. It gives a quick machine two pieces, and then needs a move too. |
| Sort all the pieces anew | It is the quickest order, but most machines would differ from their last by noise. |
| **A chain of swaps** | Built. A piece that takes a tenth longer than in that order goes to a free machine, or in the place of the smallest that it can displace, a hub's last. A piece goes by its lag to the power of 1.3, so each machine can bear the next size. |
| **New cuts** | Built, for when swaps leave it 1.5 times slower than planned, or slower than even pieces. That is so if machines are either quick or very slow. It waits at most 3 s for the compiler. |

A run under way tries swaps first, and compiles only if they give under three quarters of the possible gain.

**The price of a move** counted the state's travel twice, though it now [waits for no second copy](cheap-losses.md). It also multiplied the largest share by the worst lag, though that machine has a small share. And swaps that move few ranks now count half of that travel.
For 384 MiB, a quickest link of 220 MB/s and a lag of 3.5, a swap is priced at 7 s and new cuts at 13, where both were 26. Bare TCP took 8 s for that on the slowest of 64 links.

With scripted workers (`swaps_test.cpp`), 29 of 65 machines lag. After a loss, at most six ranks change machines, and the slowest computes for under 1.3 times as long as before, where it was 3.5 times.
Once, with ten machines in namespaces and two of them slowed by signals, a run that began again and one that was cut anew after a loss gave one worker's result, logs and saved values.
## Wrong guesses

- **Lags can be measured during a checkpoint.** Sound machines then seemed twice as slow, and sat out. Such times are now skipped, for up to 15 s.
- **A share of the time says it all.** In the simulator's loops with no sum, quick ranks run ahead, and all compute all the time. A rank that falls behind now goes by its own iterations. Counts are stale in pulses, and two versions took that for a lag.
- **Any divided plan gains by such cuts.** On the 64 machines `hub_ranks`, which is bound by links, took 919 ms an iteration with them and 557 without. `drifting_charges` gained nothing, and compiled for 6.5 s in place of 2.1. Each was one run. Plans that can't measure lags, or that links bind, now keep even pieces.
- **Uneven cuts were well tested.** Only one of the simulator's checks had them. They now run under all its array programs, which found [a crash](bugs/empty_piece_of_entries_crashes_its_worker.md).

## Next

- Swaps and restarts with new cuts haven't run on separate machines.
- A grid may leave its last ranks with no piece: 1 of 65, or 2 of 47. They are the slowest, which is right, but they stay members, so their loss restarts the run and they are no spares.
- **Move cuts within an attempt.** Shifting a few rows between neighbours would follow a machine that turns slow after 10 s, which no restart repays.
- A start could deal an earlier plan by swaps too, which saves a compile of 0.6 to 1.8 s. Put the hubs of sums on the quickest.
- A run of a few seconds can begin again just before its end. The graph's earlier runs could warn of that.
- Lags end with their scheduler, and only its log shows them.
