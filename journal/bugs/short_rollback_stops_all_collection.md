# A short rollback stopped all collection

- **Found by** an independent tester (a model). Script: `short_rollback_stops_all_collection.py`.
- **Showed as** `etcd/differed` on a follower whose disk had lost a tenth of a second, and a store that freed no room.
- **Cause.** Any panic of Raft counted as a sign of other records, even the one for a log that is merely short.
- **Fix.** That panic, `tocommit`, doesn't count. Only a member that once confirmed the leader's entries can have it.
- **Tests.** `test_a_follower_that_has_only_forgotten_its_last_entries_holds_up_no_collection`.
- **Cost.** None. If etcd rewords it, the data is kept as before.
