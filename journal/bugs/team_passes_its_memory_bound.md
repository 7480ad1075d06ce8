# Teams took more memory than was planned, and kept it

Scripts: team_passes_its_memory_bound, idle_team_keeps_its_memory.

- **Found by** an independent tester (a model).
- **Showed as** about twice the workers' memory for one `argsort`, and as gigabytes that stayed taken after a run's deletion.
- **Cause.** The planner guessed what a team claims, and missed its members' workspaces. The claimed memory only grew, and lasted as long as any cached plan.
- **Fix.** `TeamTape::rooms` lays out what a team claims, and the planner asks it for every tape. Each member has only the workspace of its own pieces. The plan's `memory.team` is then a limit: a block that would claim more isn't shared. So a run that has no room for sharing still runs. An executor's end frees the team's memory.
- **Option.** Counting every workspace as a must would have refused runs that fit with one member at work.
- **Tests.** `test_a_team_keeps_to_its_plan_and_gives_its_memory_back`, and `ThreadTeam.ShedsWhatABlockUnderWayHasNotClaimed`.
- **Cost.** Compiling cuts every tape once. Plans book more, and on full workers a block with a large workspace runs on one core. Each run touches its team's pages anew.
