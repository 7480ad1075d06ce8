# `recover` dropped writes that its disk held

- **Found by** an independent tester (a model). Scripts: `recover_drops_writes_on_its_own_disk.py`, `recover_fails_on_cut_lone_log.py`.
- **How it showed.** The last acknowledged upload was missing after `recover`, though it was in that disk's log. On a log that had lost 300 entries, `recover` gave up after five minutes.
- **Cause.** etcd's forced start discards entries beyond the saved commit index, which is written only along with a later entry. And etcd ignores new entries until the log has reached its database's index, while `recover` added one every 3 s.
- **Fix.** Before each forced start, `commit_every_entry` follows the log as etcd does, and appends a state record that commits its last whole entry. A log that etcd would call damaged is left alone. If etcd answers but takes no write, `recover` appends 10,000 blank entries, and starts it again.
- **Test.** `test_recover_keeps_the_last_write`, `test_recover_mends_a_log_that_is_far_behind_its_database`.
- **Cost.** A write that was never acknowledged may take effect, as after any lost answer. It depends on the format of etcd's log, and was run with 3.4.23 and 3.5.16.
- **Failed attempt.** Sending 2,000 writes at once, unanswered, took a minute on busy cores.
