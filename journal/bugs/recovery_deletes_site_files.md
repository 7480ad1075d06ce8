# A recovery deleted the site's files that other disks needed

- **Found by** an independent tester (a model). Scripts: recovery_deletes_site_files_of_differed_records.py, restart_after_restore_deletes_later_files.py.
- **Showed as** uploads without data, after an operator went back to disks that had turned up again, or had been moved aside.
- **Cause.** Only a node that started under a backup's hold [spared unknown objects](restore_destroys_later_site_data.md). A stale disk has no hold, and a short one is over by the next restart.
- **Fix.** Every `recover` writes 23 hours into the records, which the janitor counts down. Until then an object goes only if a running node has named it, so it is from after the recovery. The hold has no part in that any more.
- **Tests.** `test_one_can_go_back_to_the_data_from_before_a_recovery`, `SiteStore.AfterARecoveryOnlyLaterObjectsAreDeleted`, `RecoveryGrace.*`. Two older tests of a restore now announce it by that flag, not by a hold.
- **Cost.** For 23 hours after a recovery, deleting earlier data frees no room in the site's store.
