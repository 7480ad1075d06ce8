# A silent site's store stalled every write, and the storage nodes

- **Found by** an independent tester (a model). Script: silent_bucket_stalls_every_write.py. The manual admitted the hung mount.
- **Showed as** 30 to 50 s for each large write while a bucket was silent. A hung folder kept the threads of nodes and workers for as long as it hung.
- **Cause.** Calls to a folder had no bound. Nodes that knew of an outage still gave passes, and a writer forgot one after 10 s.
- **Fix.** `SiteWay` makes each call to a folder on a lane, which its caller can leave. A file that was slow to fail fails at once for 2 s, or for a minute while its call hangs, so those who queue for one chunk don't each wait. A node whose label is slow to fail refuses all use, and gives no pass to write, until its watcher gets an answer. A writer knocks in the background until it gets one.
- **Rejected.** Calling the whole store down for one object's failure, as before. A run that waits for a throttled object would then fail others' reads.
- **Tests.** `SiteOutages.ANodeServesOnWhileItHangs`, and `tests/faults/test_hung_site.py`. `SiteFaults` knew its writer by its thread, and now serves its bystander after any failure during a put.
- **A regression,** said another tester (a model). Script: slow_site_folder_is_never_read.py. With 25 s for each `open`, every call was left behind. The lane now allows more silence after a late answer. Test: `SiteWay.WaitsLongerForAFolderThatIsOnlyLate`.
- **Cost.** A thread and a copy for each chunk in a folder. The first calls of an outage still wait, for 10 s on a node and 20 s elsewhere, and enough of them can take all a node's threads for that long. A throttled call is repeated for 20 s, not 30.
- **Also.** `test_site_runs.py` has its first workload and its count of finished runs again, and passes.
