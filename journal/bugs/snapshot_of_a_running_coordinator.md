# A snapshot of a running coordinator lost confirmed changes

- **Showed as** a lost write in the model of `tests/voters`, with three voters and with five. No hypervisor was tried.
- **Cause.** Two majorities of an odd number may share only the machine that went back, and its messages are those of one that was paused.
- **Fix.** `init` asks for [an extra voter](../extra-voter.md), which five coordinators can now have too. `health` names it to a cluster that neither has nor declined it.
- **Tests.** `Search.ASnapshotOfARunningFollower*`, `Files.InitAsksForTheExtraVoterUnlessItIsDeclined`, `test_launch_voters.py`.
- **Open.** A machine that led etcd at the snapshot, if no other has been elected since: `KnownIssue.ASnapshotOfARunningLeaderLosesAWriteBeforeAMarkExposesIt`.
