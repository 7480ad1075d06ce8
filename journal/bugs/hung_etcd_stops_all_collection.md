# A hung etcd stops all collection

- **Found by** an independent tester (a model). Script: hung_etcd_stops_all_collection.py.
- **Shows as** a store that frees no room, after one coordinator's etcd was paused and has rejoined.
- **Cause.** `EtcdKeeper::rejoin` takes an etcd that hung or kept crashing for one whose records differ, and `etcd/differed` holds the store until it is deleted.
- **Fix.** A failing etcd counts as differing only if it hung or panicked in Raft, as it does on a contradicted log, and no audit since the machine started has found its records in a majority. Other data goes to `etcd/replaced`.
- **Test.** `test_a_database_that_etcd_cannot_open_does_not_count_as_other_records`. The hang takes over a minute to notice, so only the script covers it.
- **Cost.** None. An etcd that hangs before its first audit still counts as differing, since nothing tells the two apart.
- **Rejected.** Counting no crash as a difference. `test_a_member_that_has_come_to_differ_is_named_and_its_records_are_kept` reaches a Raft panic in some runs, and an audit in others.
