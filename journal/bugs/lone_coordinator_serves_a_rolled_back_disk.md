# A lone coordinator served from a disk that was rolled back

- **Found by** a model, while it mended [the lost end of a log](lone_log_loses_records_silently.md). There is no script.
- **Showed as** a healthy cluster without its latest runs and uploads, whose chunks it then collected.
- **Cause.** All that could tell was on that disk.
- **Fix.** Two witnesses elsewhere. `node.revision`, beside the configuration, copies each revision before it is answered from. And the coordinator counts a mark up in the roster, at each start and once a second, which each separate storage node keeps in its label.
  If either is ahead of the records, the coordinator answers 503 until the right disk is back, or `recover` has run.
- **Tests.** `test_the_only_coordinator_serves_nothing_from_a_disk_that_was_rolled_back`, `RevisionFloor.ItsCopyOutlastsARollbackOfItsOwnDiskOnly`.
- **Cost.** One write without a sync for each revision. For each separate node, a write to etcd and a synced one on the node, once a second.
- **Left.** The nodes miss a rollback of under a second, and one that is down objects only when it returns.
- **No fix exists if everything is on the one disk.** Let the machine stop at time T, and be started from that disk. Or let it work on, be stopped, have the disk set back to T, and be started. The program reads the same bytes in both cases, and must serve in the first.
  Its clock can't tell a long stop from a rollback. Workers keep nothing over a restart, and needn't be there.
- **Test,** expected to fail: `test_lone_coordinator_serves_a_rolled_back_disk`, in `tests/known_issues/test_machines.py`. It rolls the folder back too.
