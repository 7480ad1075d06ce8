# A failed sync left a hole in etcd's log

- **Found by** an independent tester (a model). Script: `failed_sync_leaves_hole_in_log.py`.
- **How it showed.** A volume was full for a few seconds. The cluster healed and took uploads, but after a reboot its log ended at that moment.
- **Cause.** Linux keeps the pages of a failed sync in its cache, as clean. etcd ended, was restarted on that cache, and appended beyond what the disk had. The seal was read through the cache too.
- **Fix.** Before each start of etcd, and before `recover`, its files are synced and dropped from the cache. The seal grows only over a log that the running etcd has opened.
- **Test.** `test_etcd_restarts_on_what_the_disk_has_and_not_the_cache` checks that the cache is dropped. The failed sync itself needs a loop device, and only the script makes one.
- **Cost.** A restart of etcd reads its database and log from the disk.
