# An interrupted first `up` never started again

- **Found by** an independent tester (a model). Script: `interrupted_first_up_never_starts_again.py`.
- **How it showed.** Killed just as etcd had made its log, the directory never became ready again.
- **Cause.** The log didn't yet name its member, and any log passed for data.
- **Fix.** A lone coordinator writes `etcd/revision` with 0 before etcd first starts. While it still says 0, no answer has been used, so the log is set aside and made again, provided that the store is empty. With several coordinators, a mark begins only once the log has an entry, and a log with neither is made again.
- **Test.** `test_a_first_start_that_was_cut_short_is_made_again`, `test_coordinators_whose_first_logs_name_no_members_begin_again`.
- **Cost.** None.
