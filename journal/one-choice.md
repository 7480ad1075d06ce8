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
