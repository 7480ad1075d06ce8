# A hung etcd stops all collection

- **Found by** an independent tester (a model). Script: hung_etcd_stops_all_collection.py.
- **Shows as** a store that frees no room, after one coordinator's etcd was paused and has rejoined.
- **Cause.** `EtcdKeeper::rejoin` takes an etcd that hung or kept crashing for one whose records differ, and `etcd/differed` holds the store until it is deleted.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_hung_etcd_stops_all_collection`, in `tests/known_issues/test_disks_and_copies.py`.
