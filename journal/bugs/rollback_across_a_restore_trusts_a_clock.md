# After a rollback across a restore, a clock chose the records

- **Found by** a model, by reasoning, and reproduced by another.
- **Showed as** confirmed changes that were only in `etcd/differed`. Three coordinators are recovered, and later restored from an earlier backup while one is away. One of the other two goes back to before the restore, and the third's clock is fast.
- **Cause.** The two stale disks are a majority, and only the ages of their work made them wait. The disks are the same as if the third had missed a restore.
  With right clocks they waited, but the `recover` that `health` advised then yielded to them, since it had heard nothing of their history.
- **Fix.** Beside an unrelated settled history, a member doesn't start if one disk's rollback could explain its majority, unless a peer has followed it since it ran. `health` names both ways out. The other side notes the marks that it hears, so its first `recover` wins.
- **Tests.** `test_a_disk_that_goes_back_across_a_restore`, `History.ABareMajorityBesideAnUnrelatedHistory`, `History.ThreeOfFourGoOn`.
- **Cost.** Without the extra voter, a bare majority waits for the operator if it *starts* beside a coordinator that missed a restore, and that was in a recovery which the backup lacks. One that serves goes on, and that coordinator joins it.
  So `History.ADiskThatMissedARestoreCondemnsNobody` now checks a member that runs or is followed, in place of a cold start.
