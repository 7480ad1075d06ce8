# A recovery took changes while only one disk knew that it was settled

- **Found by** a model, by reasoning, and reproduced by another. The rule is 0.4.1's too.
- **Showed as** a confirmed change that was only in `etcd/differed`. Two of three coordinators are restored, take a change within a second, and lose power. The one that joined goes back to before the restore.
- **Cause.** The joiner saved that the recovery was settled, and the source only heard so, until its next tick. Its disk still said tentative, so it yielded to the two that had missed the restore.
- **Fix.** Each voter tells whether its disk has the recovery as settled, and changes wait until a majority's have. That takes up to a second longer. Beside a coordinator of 0.4.1, which tells neither, the old rule holds.
- **Tests.** `test_the_first_change_after_a_restore`, `History.ChangesWaitUntilAMajorityHasSaved`.
