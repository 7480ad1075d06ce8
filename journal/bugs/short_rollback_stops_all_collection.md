# A short rollback stops all collection

- **Found by** an independent tester (a model). Script: `short_rollback_stops_all_collection.py`.
- **Showed as** `etcd/differed` on a follower whose disk had lost a tenth of a second, and a store that freed no room.
- **Cause.** Any panic of Raft counts as a sign of other records, even the one for a log that is merely short.
- **Failed attempt.** I left out that panic, `tocommit`, thinking that only a member with the leader's history could have it. But one with other records has it too, and those were then discarded: `test_a_member_that_has_come_to_differ_is_named_and_its_records_are_kept` failed. That is worse, so it was undone.
- **Not fixed.** `health` warns, and deleting `etcd/differed` ends it.
- **Tests.** `test_follower_that_has_only_forgotten_its_last_entries_holds_up_collection`, which is expected to fail.
