# Spares, and slow machines that come and go

## The problem

[On 64 real machines](where-the-time-goes.md) about six at a time computed for 3.5 times as long as the median one, and changed within minutes. An idle spare never took over. By default there wasn't one.
Reading the rules against those figures gave four causes. None was traced on those machines.

| Cause | Remedy |
| --- | --- |
| A machine that is slow from the start had to compute for 75% of the time. These computed for 67%, as all wait for sums. | It is enough that it explains a slowdown of 1.4. |
| The lost time was divided among the suspects, so six took over 160 s to cost the price of leaving one. Each also called for three more laps. | One move leaves them all, so each counts the whole loss, and at most 12 laps are asked. |
| Each verdict needed the whole proof again, which takes about as long as it takes the next machine to turn slow. | Among 16 machines or more, while one is known to be slow, the next costs a fifth, and three laps. |
| Each move doubled the wait for the next, up to 13 minutes. | Not for those moves. |

The first verdict still costs 0.25 s for each machine, so a cluster with only short spells moves nothing. Among many machines a slow one is now avoided for its whole probation, also by new runs.
With too few spares, `choose` already fell back on a forecast for the quick machines.

## The spare

| Option | Verdict |
| --- | --- |
| Take one machine out before the forecast | Only reasoned about. It needs no more compiles, but 64 devices on 63 machines are twice as slow. |
| **One more candidate, without a machine in 64** | Built. From 16 machines on it is within the 7% by which the narrower wins. It is compiled only if that takes under 5% of the run, and never chosen on an estimate. |
| Keep other long runs off the spare | Only reasoned about. They would share the wide run's workers, which costs it more. |

A restart used to count a tiny run on the spare as halving its pace there. Only runs that are expected to [stay](admission.md) count now.

## Measured

These are scripted workers around the real scheduler (`spares_test.cpp`), where a move costs no time. There are 64 machines, of which six are slow, and one of those changes every 30 s.
Under the old rules the run never moves, and is held up for all of ten minutes. Now it is held up for 224 s, makes 28 moves, and ends on 52 machines. That hasn't run on real machines or in namespaces.

In namespaces, a long run took 19 of 20 machines of one worker. When one was killed, the next attempt had the spare after 0.09 s, with no compile. That is one play.

## Next

- Workers could report the time that their hosts take. That would need no laps, and no run.
- A run that gives `workers` for all machines has no spare.
