# Recoveries discarded later records without keeping them aside

**Found by** an independent tester (a model): the four scripts below.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `brief_work_after_recover_is_discarded` | Work reached the disk a tick after etcd could confirm it. Voters that crashed in that second seemed never to have run since the command. | A resume is saved as work before etcd starts. | `test_a_start_is_on_the_disk_as_work_before_etcd_can_confirm_any` |
| `second_recover_keeps_no_differed` | A regression: a repeated command counted its rivals' marks as known to the disk. | They are kept apart, as `overruled`. | `History.ADiskThatARepeatedCommandOverrulesKeepsItsLaterRecords` |
| `two_recoveries_keep_no_differed` | Marks of one history were compared with the leapt ones of the next. | A disk keeps its records unless its history is the direct `parent`. | `History.ADiskThatMissedTwoRecoveriesKeepsItsRecords` |
| `three_of_four_wait_after_going_back`, an outage | `joined_at` was a place in the log that had been given up. | A recovery clears it. | `test_a_recovery_forgets_where_the_disk_joined_a_log_that_it_may_have_given_up` |

**Not built.** Refusing changes until the first tick is saved would add a second to every start.

**Cost.** One more sync at each start of etcd. A majority that only started after the command, and confirmed nothing, now also makes the recovery give way. `standing.json` has two more optional keys.

**Left as it is.** In `missed_voter_stops_cluster_that_went_back`, three of four disks go back to before a restore, with no `recover`. The fourth then stops them, which is right: nothing tells that from three rollbacks. The manual now gives the steps for undoing a restore, and by the third fix the losing side keeps its records.
