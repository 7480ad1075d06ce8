# One answer to "where does it run next?"

## The problem

Five functions said where a run should go: `kept_lineup`, `plan_at_hand`, `prospect`, `best_offer` and `make_do`. A move asked some of them and stopped its attempt. Its restart then asked others, and waited for the compiler.
So a move could [come back to the same workers](bugs/move_comes_back_to_the_same_workers.md), and a new run could take its room meanwhile. Spares and admission by processors would each have had to be taught to all five.

## Layers first

The scheduler's 129 files lay in one folder, around one `Context`. They are now seven folders, and the context is four structs, each of which extends the last. The keeper of checkpoints can no longer reach a booking or a plan, nor the planner a run.
The includes had only two cycles: `Context` itself, and one function of the logs that the detail's keeper needed. `Host` names compiled plans, so their form is in `records/` and not in `plans/`. The queue of waiting records is there too, since runs and `choose` both read it.

A copy of the simulator hashed each call to its `Host`, with its time and its encoded message or target. A commit counted by each record's size, state, attempts, width, seconds and error. All 7,114 seeds of the cluster's ranges gave the same hash before and after the split.

## The choice

`choose` takes a `Want`, the run's `Planner` and some workers, and gives a lineup, a plan to compile, or what is lacking. `placement/choice.h` has its order.

| Who asks | Among | It keeps | It settles for |
| --- | --- | --- | --- |
| A start | Usable workers | Nothing | The best, unless no workers are large enough for that |
| A restart | The same | Its reserved lineup, or its plan, even under strain if loading costs more | Any compiled plan of half its width after 0.3 s of compiling; half the width if the best is full; anything after 10 s |
| A move | Those not on probation | Its plan with spares, if a machine is slow or it has a makeshift | Only the best |
| A drain | Sound workers | As a restart | A compiled plan after 1.5 s, and anything if the best doesn't fit |
| A compile during a silence | Those that still answer | As a restart | Only the best |
| A standby compile | The crew without one machine | Nothing | Anything, so it needs no new forecast |

A move or a drain computes on until the answer is a lineup, and reserves that. Queued runs can't take its memory or its user's allowance. A restart after a loss can, and the move is then called off at its checkpoint.
A move is weighed by the workers that were chosen and by the compiled plan's own prediction. Before, it went by the least busy workers, whether or not they had room, and often by an estimate.

| Option | Verdict |
| --- | --- |
| A restart takes any compiled plan at once, before any new compile | Only reasoned about. A small graph compiles in milliseconds, so a strained lineup would cost it a second restart. The 0.3 s stay. |
| A move books its workers | Only reasoned about. A worker has one assignment for each run, and most moves keep some workers. Holding room as restarts do needs no new state on workers. |
| The reservation is dealt again, as a kept plan is | Only reasoned about. Dealing may go back to the old workers. It is taken exactly or not at all. |
| `choose` learns by itself that a compiled plan doesn't fit | Only reasoned about. Each waiting run would repeat that scan in each pass. It answers "compile", and the caller keeps what that teaches. |

## Beside the old code

Both versions ran the same 7,114 seeds. Only a seed's first differing call can be compared, since its later faults are drawn differently. The first build differed in 193 seeds. With 18 more in which a later build differed, they were run again once the first wrong guess below was mended, and 133 still differed.
They were sorted by that call and the events around it, and 18 doubtful ones were read at length. So the causes are read from the traces, and were not each proved by an experiment.

| Seeds | The first difference | Why |
| --- | --- | --- |
| 43 | A standby plan has its machines in another order, or is there already | It now has the order that a restart picks, with the largest machine first. The old order was that of all workers, before some were taken out. |
| 7 | Another target is compiled during a silence, or for a standby | The run's own load and memory no longer count against its workers. In seed 48 the restart then found its plan compiled, where it hadn't before. |
| 29 | A move or a drain compiles before it stops, or compiles in another order | As intended. In seeds 178, 2115 and 7000000057 it then stays: its width had only been estimated, and the compiled plan promises too little. |
| 11 | Nothing is compiled after the stop | The lineup was reserved. |
| 17 | The next attempt has other workers or another width | They were chosen before the stop, and not after it. |
| 5 | A drain leaves up to 1.5 s sooner | It takes a compiled plan after 1.5 s, where it used to wait for the compiler without limit. |
| 14 | A move comes sooner, or comes at all | Spares need no forecast, and a move is weighed by its real workers and within its user's allowance. |
| 1 | A move doesn't come (9000000035) | The same weighing |
| 1 | A move comes 0.7 s later (3401) | Its spare crashed, so it was called off and made again. |
| 2 | A restart doesn't compile a narrower plan | A drain's compile had shown that it wouldn't fit. |
| 3 | A restart takes one other worker (546), a run starts 50 ms later, while another moves (9000000188), a run's seconds differ by 31 µs (9000000134) | Not traced |

All seeds together made 21,336 attempts and 34,052 compiles before, and 21,332 and 34,055 after. Another 2,600 seeds from 9000000401 pass, of which one used to fail.
In one run on a busy machine, `fleet_bench` took 0.24 cores when full, and 0.32 with small runs too. Both lie in [the earlier ranges](large-clusters.md). The two versions were not timed by turns.

## Wrong guesses

- **A standby needs no compile if a plan of its shape is there.** That plan may be for links that have drifted since, which a restart takes only as a makeshift. Dozens of seeds showed the missing compile.
- **A reserved lineup is always worth going to.** Four seeds undid a drain before its checkpoint, and the run went to other or fewer workers where it used to come back to its own. Such a move is now called off.
- **Reserving mends the move to the same workers.** By itself it would have taken that run from the 4 workers that it had asked for to 2.
- **A reservation can last as long as its stop.** A checkpoint may be hours away, and a drain stops again as soon as it is called off, so queued runs would have starved beside idle workers. A review found it. Room is now held for a minute, and again once the run has paused.
- A move was weighed among workers that its restart would avoid for that run, so it would have been called off again and again. That was found by reading, and has no test.

## Next

- **"Should it stop?" still has seven answers.** "Is it saved?" [has one now](one-answer.md).
- **`Run` still sees the whole context,** and so do the queue's parts.
- **A forecast is kept in three ways:** by a waiting run, by a stint, and looked up for drains and silences. Only the first leaves out workers that are too small, so a move on uneven machines sees fewer plans than a restart does.
- **An estimate can hide a move.** If the cheapest candidate was only estimated and its plan disappoints, the second cheapest isn't weighed. Seed 178 shows the first half of that. The forecast should learn from such a plan.
