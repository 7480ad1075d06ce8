# A recovery during an upgrade of etcd left one disk

- **Found by** an independent tester (a model). Script: `recover_during_etcd_upgrade_leaves_one_disk.py`.
- **How it showed.** After a recovery from the only coordinator with etcd 3.5, the other two destroyed their data and could never join. `health` was ok, and all new records were on one disk.
- **Cause.** A lone member raises the cluster's version, which 3.4 then refuses. Each new try overwrote `etcd/replaced`.
- **Fix.** A coordinator leaves its data alone while all members have a newer series, and `health` says what to install. The recovery takes no change meanwhile. A learner's partial copy never displaces what was kept, and `health` names a learner.
- **Test.** `test_an_older_series_keeps_its_data_and_says_why_it_cannot_join_a_recovery`.
- **Cost.** The operator must finish the upgrade before the cluster takes work. The script expects work to be taken with 3.4 still installed, which can't be safe: etcd offers no way to keep a lone member's version down.
