# A thread that had lent its core left tiles undone

**How it showed.** `cores_test` hung in some runs, and always under the sanitizers: one thread stood still in a tile, and both others waited for it while tiles lay free. No release had it.

**Cause.** A thread that lends its core to a stalled one waited until that had ended its work. A guest could go on into its tile's next leg, which had just freed all the others.
The caller's thread also counted as at work while it lent its core, so a third thread lent it one in turn.

**Fix.** The wait ends once a tile is free, a guest gives its tile back between legs, and the caller's thread isn't at work while it lends or naps.

**Test.** `ThreadTeam.AThreadThatStandsStillCostsOnlyTheTileThatItHolds`.
