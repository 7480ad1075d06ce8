# Two moves reserved the same worker

- **Found by** reading.
- **Showed as** two runs that both stopped for one spare. The later then shared it, or waited for its memory.
- **Cause.** Only the pass over the queue heeded reserved lineups. Moves and drains were weighed on the workers as they were.
- **Fix.** The scheduler lists the runs that have reserved. A move leaves out the workers that others are about to take, and both moves and drains leave them their memory.
- **Test.** `Spares.TwoMovesDoNotReserveTheSameOne`.
