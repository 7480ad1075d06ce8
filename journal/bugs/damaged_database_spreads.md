# A damaged database spread, and outvoted the good one

- **Found by** an independent tester (a model). Script: `damaged_database_spreads.py`.
- **How it showed.** etcd's leader sent its damaged database to a returning member. The good third was set aside as differing, and the cluster stopped.
- **Cause.** The audit counted copies that failed their checksums. And all damaged members stopped at once, which left no majority to rejoin.
- **Fix.** A copy with damage anywhere has no say in an audit. Damaged members leave one at a time, only while a majority runs without them, and after making an intact member etcd's leader. Collection checks every record's checksum with any number of coordinators, since two may share a damaged key.
- **Test.** `Damage.TwoDamagedCopiesDontOutvoteTheGoodOne`, `test_one_good_database_heals_two_damaged_ones`.
- **Cost.** Each pass over the store reads all records, as it did with one coordinator.
- **Left.** If the damage that spreads is in a key, the two members agree that the record is absent until the next audit has healed one.
