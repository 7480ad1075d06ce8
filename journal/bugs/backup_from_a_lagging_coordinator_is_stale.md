# A backup from a lagging coordinator was stale

- **Found by** an independent tester (a model). Script: `backup_from_a_lagging_coordinator_is_stale.py`.
- **How it showed.** With that coordinator's etcd hung, every step of a backup succeeded, and the backup lacked acknowledged work.
- **Cause.** `hold-store` asked only the storage nodes.
- **Fix.** After placing the hold, it requires a write through its own etcd and a sound audit, as `await-repair` does.
- **Test.** `test_a_backup_is_refused_where_etcd_lags`.
- **Cost.** `hold-store` reads all records. It fails after 15 s on a coordinator that is stopped or has no majority, though the hold stays.
