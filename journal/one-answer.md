# One answer to "is it saved?"

## The problem

Nine functions said whether work was safe enough for a start, a restart, a move, a drain or a machine that stops. Each had its own deadlines, in three files, and the status had a tenth rule. So `work_at_risk` [counted a checkpoint](bugs/figures_run_ahead_of_the_record.md) that no waiter would have.
Asking also acted: it began a write in the middle of its answer, so none could be tested without a cluster.

## The choice

A `SaveRequest` names who asks, since when, and for which work: up to a checkpoint, all of a paused attempt's, or all up to an age. `terms_of` gives each asker's safety and patience. `judge` is pure. It reads `Whereabouts`, and gives `yes`, `not_yet` or `given_up`, with the step that would help. `CheckpointKeeper::ask` takes that step.

`is_worth_waiting_for`, `can_spare`, `has_secured_pause`, `holds_up_worker` and `Wait` are gone. `still_needs`, `holds_up_leaver`, `saves_work_until`, `settle_unreachable` and `take_from` remain, as callers. They know whom to ask, and what to do while a run's detail is unread or its attempt is being adopted.
The code grew by about 230 lines, where the aim was to lose 450: gathering the facts takes as much as the old answers did.

| Option | Verdict |
| --- | --- |
| A request carries a level, a set of machines that don't count, and a deadline | Only reasoned about. Every caller would repeat the table, and the machines are always those that are leaving. |
| The keeper holds requests, and works towards the strongest | Only reasoned about. Requests would have to be withdrawn, and survive elections. Askers poll already. |
| `Whereabouts` always has every fact | Two of them scan all workers, so they are found only for askers that need them. |

## The gate

[A patch](alternatives/hash-of-calls.patch) hashes each call to the simulator's `Host`, with its time. All 7,115 seeds of the cluster's ranges gave the same hash before and after. The callers were changed together, since a build and a run of the seeds take ten minutes.

By reading, two things differ, which no seed shows. A stopping worker whose checkpoint others hold also waits while the holders of another are just being heard from. And a pause that is given up starts no write on its way.

## Next

"Should it stop?" still has seven answers. `Goal` would also bring the waits for a checkpoint to be taken into the table: a cancel's 0.6 s, and a time limit's overtime.
