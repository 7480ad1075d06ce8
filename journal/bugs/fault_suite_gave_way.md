# The fault suite gave way

- **Found by** an independent reader of release 0.2.0's history (a model), with no script.
- **Shows as** checks that were loosened after they had failed, so that broken promises could pass.

| What had given way | Now |
| --- | --- |
| The five solvers were split into five graphs (d923834). | `all_solvers` is back, at its old size, and has a client of its own. |
| No row of loops was in the load, as `keeps_progress` didn't know groups (28d460e). | `row` has 20 loops, and a client of its own. A group's exit covers its loops and its smaller groups. |
| `keeps_progress` skipped quick checkpoints, and those that no poll saw in time. | It goes by when each one counted. A quick one is excused only by two faults, or one that takes a majority. |
| Any coordinator's fault restarted a stall's clock, and gave 10 s to a worker's fault near it (076f0a1). | Only a fault that costs the run an attempt or its scheduler does, and each gives just its own timeout. One limit for any number of faults can't hold: a run that is hit again before it is back must start again. |
| Three clusters shared the 36 faults (927f33f). | One gets them all. |
| A run that was set aside could wait for any time, and `make test` set none aside (36f3570). | A crowded cluster gets seven faults. `gets_its_turn` allows 30 s to a run that is first among its user's. |
| More attempts had to survive a scheduler's fault than not (97ca637). | `outlives_scheduler` allows none to be lost, but for moves that may have been under way. |
| Logs were kept off the faulty disk. | They are on it. |
| Only the simulator held the 1 s for a crash. | `test_crash_time.py` holds it on real processes, for six crashes in a row, up to the main job on 64 workers. |
| "It never hangs" left the README (6b2b18e). | It is back. |

## A first version that was wrong

The first `gets_its_turn` allowed 30 s for any wait, and the first `outlives_scheduler` no loss at all. The plain campaign passed both. A crowded one with all 36 faults failed both:

- Four runs waited 31 to 38 s. Two were behind an older run of their own user, as documented. Two had met two changes of scheduler each, and a new scheduler doesn't know who has waited or who has held workers.
  No document bounds either, so the check now counts from a run's first place, and starts again with a new scheduler.
- One attempt was found gone. Its scheduler had stopped it to set it aside, and lost the store before it could record that. The run resumed from its checkpoint within the 10 s.

Both checks were new, and had never been part of the project in their first form.

The second versions were too loose, and [have been tightened](changed_tests_checked.md#the-fault-suite).

## And a second

An independent reviewer (a model) then saw `gets_its_turn` fail on busy cores, with a wait of 34.5 s. On quieter ones the longest was 27.7 s. That had two causes:

- **The system** let only one overdue run go first every 10 s, so each further wide run added 10 s. Past 20 s they now follow each other by 3 s (`Queue.LongOverdueRunsFollowEachOtherClosely`). Shares count a little less where waits are that long.
- **The check** didn't know that a run which was set aside claims no room for as long as it has executed, up to a minute. Release 0.2.0 does that on purpose, so that long runs don't keep changing places, but no document said so.
  It is now documented, and the 30 s count from its end. **For such a run that is a looser limit than before.** Cutting that minute to suit the check would have cost long runs a restart every few seconds.
