# A worker that heard nobody got a sound peer blamed

- **Found by** a developer (a model), who saw that a known issue's test, the simulator's seed 7008, failed for another reason than its name gave.
- **Showed as** a run that wasn't iterating 5 s after a cut in one direction, with the failure laid to a sound worker.
- **Cause.** A worker that receives nothing complains of its peer. Its heartbeats still arrive, and say that it can't hear the scheduler either, but only the accused's state was looked at. One complaint is a tie, which went against the peer.
- **Fix.** A complaint from a deaf worker ends the attempt at once, and is laid to that worker. The seed now iterates again 3.5 s after the cut.
- **Tests.** `Blame.AWorkerThatHearsNobodyGetsNoPeerBlamed`, which failed without the fix. The seed shows [its own issue](simulator_gave_way.md) again, and its test takes no other failure for that.
