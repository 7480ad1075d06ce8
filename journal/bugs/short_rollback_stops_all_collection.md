# A short rollback stopped all collection

- **Found by** an independent tester (a model). Script: `short_rollback_stops_all_collection.py`.
- **Showed as** `etcd/differed` on a follower whose disk had lost a tenth of a second, and a store that freed no room.
- **Cause.** Any panic of Raft counts as a sign of other records, even the one for a log that is merely short.
- **Failed attempt.** I left out that panic, `tocommit`, thinking that only a member with the leader's history could have it. But one with other records has it too, and those were then discarded: `test_a_member_that_has_come_to_differ_is_named_and_its_records_are_kept` failed. That is worse, so it was undone.
- **Fix.** Before it sets its data aside, the keeper sends a checksum of its log's last 10,000 entries to the members that it will join. If one has committed those very entries, the log is only short. Terms and indices wouldn't do, since disks that were rolled back can use a term twice.
- **Cost.** A question between keepers, and a reading of two logs. If no member has those entries any longer, or answers in 3 s, or all run 0.4.0, `etcd/differed` is kept as before.
- **Tests.** `test_a_follower_that_has_only_forgotten_its_last_entries_keeps_no_records_aside`, and `EtcdLog.ContinuesAnEarlierCopyButNotOneWithOtherEntriesOfTheSameTerms`.

`would_lose_work` also keeps `etcd/differed` on a disk that joins a cluster's second or later recovery, if release 0.4.0 ran that command. That is meant: 0.4.0 didn't note which history its marks are of, so nothing shows that the disk has no later work.
