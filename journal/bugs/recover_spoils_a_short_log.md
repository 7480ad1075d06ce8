# `recover` spoiled a log that was behind its database

- **Found by** a model, from etcd's source and its fix 22655.
- **Showed as** "etcd can't use", under etcd 3.5.30, for one of three coordinators whose log had lost its end. etcd panicked, and every later start failed with "wal: slice bounds out of range". A lone coordinator, which has no members to remove, came through.
- **Cause.** `recover` forced a start first, in the only data, and lengthened the log if etcd then took no write. From 3.5.22, 3.6.1 and 3.7.0, a forced start numbers its entries from the database's index, which leaves a gap in the log. 3.5.36, 3.6.17 and 3.7.4 exit instead.
- **Fix.** `commit_every_entry` reads that index from the database (`launch/etcd_database.h`), and fills the log up to it before each forced start, the keeper's too. And `recover` works on a copy, which one `renameat2` exchanges with the data once all has succeeded. A disk whose recovery fails still votes.
- **Tests.** `EtcdLog.IsMadeAsLongAsItsDatabaseForAForcedStart`, `test_recover_mends_a_log_that_is_far_behind_its_database`, `test_a_recovery_that_fails_or_is_killed_leaves_the_data_as_it_was`, `test_a_disk_whose_recovery_has_failed_still_votes`.
  They passed under 3.4.23, 3.5.16 and 3.5.30. No later release was run. In the source of 3.6.18 and of the main branch, the index has the same key and form, and the start asks only that the log reach it.
- **Cost.** Room for the copy, and a file system with `RENAME_EXCHANGE`.
- **Rejected.** Searching the file for the key's text: users' records can hold that text. A fixed number of blank entries is a guess. Two renamings leave a moment with no data, which looks like an empty disk.
