# A move came back to the same workers

- **Found by** the simulator, at seed 9000002394.
- **Showed as** a run that stopped since "it should be 2.9 times quicker on 2 workers", waited 3 s for a compile, and started with the same plan on the same 4.
- **Cause.** The move weighed one forecast's best offer, and the restart then made a choice of its own. Here the run had asked for 4 workers, and had looked for fewer while a machine was away. The move still went by that search, and the restart didn't.
- **Fix.** A move asks [`choose`](../one-choice.md) for a compiled lineup, refuses the one that it has, and reserves it before it stops. The restart takes that lineup, and the move is called off if that is gone. A run that has got the width that it chose keeps it.
- **Tests.** `simulate_cluster_9000002394`, `Moves.ARunThatHasStoppedToWiden*`, `Moves.AMoveIsCalledOff*` and `Room.NoNewRunTakes*`.
