# A lone coordinator served on without a result that it had returned

- **Found by** an independent tester (a model). Script: `lone_log_loses_records_silently.py`.
- **How it showed.** After a kill, one sector near the end of etcd's log read as zeros. The cluster was healthy, and the last run was not found.
- **Cause.** etcd takes that for a torn write. No other member could contradict it, and a seal would lag by a second.
- **Fix.** Before it uses any answer, the coordinator syncs that answer's revision to `etcd/revision`. An answer below it marks the file for good, and everything fails with the cause until `recover`.
- **Test.** `RevisionFloor.*`, `test_the_only_coordinator_serves_nothing_after_its_log_has_lost_an_answer`.
- **Cost.** With one coordinator, each write to etcd takes one more `fdatasync`; writes that coincide share it. There is one new file.
- **Left.** If the whole disk is rolled back, so is that file, and only [witnesses elsewhere](lone_coordinator_serves_a_rolled_back_disk.md) can tell.
- **The fix kept a lone coordinator down** after its disk had dropped out and come back, since it wrote to a descriptor of the old mount (`lone_coordinator_never_writes_after_its_disk_returns`, by a second tester). The file is now opened for each write: `RevisionFloor.GoesOnInTheFileThatIsThereOnceItsDiskIsBack`.
