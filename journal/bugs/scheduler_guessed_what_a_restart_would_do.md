# Drains, waits and moves each guessed what a restart would do

- **Found by** an independent tester (a model). Scripts: grown_cluster_moves_run_for_ever.py, second_drain_never_ends.py, drain_fails_or_strands_a_teams_run.py and teams_run_fails_while_its_machine_reboots.py.
- **Showed as** a run that moved to the same workers every 5 s, a drain that never ended, and a team's run that failed for memory when its machine was drained or rebooted.
- **Cause.** The drain and the wait counted workers one by one, and knew neither teams nor strain. The move back to a full plan didn't know that a restart gives that up in a cluster that has grown.
- **Fix.** `planner_prospects.cpp` answers for any set of workers, without side effects. `kept_lineup` says whether a restart keeps a plan. `prospect` adds every compiled plan, seated in whole teams, or names the next plan to compile: all machines, half as many, and so on down to one worker, and then the same without the smallest workers.
  - A drain asks it before it stops the run, at the checkpoint, and once that is safe.
  - A restart still looks for its best plan first. It falls back on the prospect, so what a drain saw is never missed.
  - A run fails for memory only if it has no prospect, even with the workers that are away. Only for workers that a new scheduler has never met is an estimate left.
- **Also found.** The simulator showed two more such moves. An offer counted on quick or idle workers that lacked the memory, or on the estimated memory of a plan that wasn't compiled. `Stint::can_have` now asks the prospect. Reading showed that a team could fail for memory merely because its only machine was the busiest.
- **Mended later.** [A run between attempts](last_drain_strands_a_restart.md) waited if its last machine was drained.
- **Options that lost.** A back-off would only hide endless moves. Making the whole search for the best plan free of side effects would be a rewrite, and the fallback gives the same guarantee.
- **Tests.** `drains_test.cpp` and `Moves.ARunThatANewMachineSuitsBetter*`. The simulator's seeds from 9000000000 have uneven machines and teams, tight memory, and drains. None restarts from a plan with rounds on one without: a small gather by computed indices never did, even with no spare bytes and cheap hops. In all its ranges, no move may return to the same workers unless something else changed.
- **Cost.** A run that fits nowhere compiles a few narrower plans before it fails. A move to a narrower plan waits for that to be compiled.
