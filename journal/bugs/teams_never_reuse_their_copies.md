# Teams threw their spare copies away

- **Showed as** the zeroing of fresh pages in most checkpoints of a run with teams, where only the first two should have any. On a virtual machine that took more processor time than the cipher. No answer changed.
- **Cause.** Whenever a team's copy comes or goes, the scheduler asks each worker of its machine to leave room for it. Any such order freed the worker's spares, also the head's, whose own copies it was about. And between attempts the head counted its team's memory twice, so it freed them though they fitted.
- **Fix.** A team's spares go when its machine lacks the memory for them, which the head checks at each such order and each heartbeat.
- **Test.** `SpareCopies.OfATeamAreInTheWayOnlyOnceItsMachineIsFull` has the rule. That the process uses it shows only in a profile.
