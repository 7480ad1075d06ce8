# A user's own runs cost her her turns

- **Found by** an independent tester (a model). Scripts: set_aside_run_blocks_its_users_quick_test.py and one_small_run_forfeits_its_users_share.py.
- **Showed as** a tiny run that waited behind its user's large one while the express slots were free, and a large run that never got a turn since its user held one worker.
- **Cause.** A first run that lacked room had its wait reset in each pass, so nothing passed it unless it had the reservation. And a user who held anything went first only if she would still hold less afterwards.
- **Fix.** A wait for room counts like any other. A user who holds less, and has lately used less, goes first too. Past use and the delay of a run that was set aside keep the turns long.
- **Tests.** `Moves.AQuickTestPassesItsUsersRunThatLacksRoom` and `Moves.ASmallRunCostsItsUserNoTurns`. The latter and `Moves.UsersWithLongQueues*` bound the swaps.
- **Cost.** Users whose holdings can't be equal now swap about once a minute.
