# A failed sync left a hole in etcd's log

- **Found by** an independent tester (a model). Script: `failed_sync_leaves_hole_in_log.py`.
- **How it showed.** A volume was full for a few seconds. The cluster healed and took uploads, but after a reboot its log ended at that moment.
- **Cause.** Linux keeps the pages of a failed sync in its cache, as clean. etcd ended, was restarted on that cache, and appended beyond what the disk had. The seal was read through the cache too.
- **Fix.** Before each start of etcd, and before `recover`, the records of the newest log file are written again in place, and synced. etcd doesn't start until that succeeds.
- **Test.** `test_a_restart_writes_what_only_the_cache_has_of_the_log`.
- **Cost.** A restart of etcd writes up to 64 MB.
- **Failed attempt.** I first dropped the files from the cache. On ext4 the blocks whose write had failed then gave errors on every read until the next mount.
