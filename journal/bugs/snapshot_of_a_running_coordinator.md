# A snapshot of a running coordinator lost confirmed changes

- **Showed as** a lost write in the model of `tests/voters`, with three voters and with five. With four, real etcd lost one if the machine had led. No hypervisor was tried.
- **Cause.** Two majorities of an odd number may share only the machine that went back, and its messages are those of one that was paused. And requests were confirmed by two members, which could be that leader and a follower that lagged.
- **Fix.** `init` asks for [an extra voter](../extra-voter.md), which five coordinators can now have too. `health` names it to a cluster that neither has nor declined it. A majority of all voters confirms each request.
- **Tests.** `Search.ASnapshotOfARunningFollower*`, `RevertedLeader.*`, `Files.InitAsksForTheExtraVoterUnlessItIsDeclined`, `test_launch_voters.py`.
- **Open.** A reverted leader can still leave the copies different, and an even split needs `recover`: `KnownIssue.ASnapshotOfARunningLeaderMakesTheLogsDiffer`.
