# Abandoned and competing recoveries erased work

- **Found by** an independent tester (a model). Scripts: `abandoned_recover_erases_later_work.py`, `recovering_all_splits_the_cluster.py`, `missed_machine_outranks_a_restore.py`.
- **How it showed.** A `recover` that was never started erased all later work when its machine returned. `recover` on every coordinator made several clusters, each of which took uploads. A machine that missed a restore stopped the restored cluster, also after one recovery under a fast clock.
- **Cause.** A recovery took effect alone, and was ranked by marks that it drew from the date of its start. Whoever heard a higher mark condemned its own disk for good.
- **Fix.** Each recovery begins a `History` (`launch/history.h`), and marks count only within one.
  - It acknowledges no change and collects nothing until a majority has joined. So two can't both take work.
  - It outranks only members that have been idle since its command. Machines compare ages, each by its own clock, so a constant error cancels. Marks that haven't moved since the recovered disk last heard them settle it without clocks.
  - Being outranked is judged anew each time. A disk is given up only once the other history commits, and goes to `etcd/differed` unless the operator knowingly gave it up.
  - A recovery waits for a coordinator whose storage node answers while its keeper doesn't.
- **Test.** `History.*` in `member_state_test.cpp`. In `test_launch_recovery.py`, the tests of an abandoned recovery, of all coordinators', of a machine that runs unheard or missed a restore, and of the wait for a majority.
- **Cost.** After a recovery, changes wait for a majority of the coordinators, whose disks may be empty. A clock that is set between a restore's `recover` and the start can make it look abandoned, and it must be repeated. `standing.json` has two more optional fields; 0.2.0 ignores them, and its members are recognised by their marks.
- **Wrong guess.** Ranking by the date of the command fails whenever two clocks differ, in one direction or the other. Serving nothing in every unclear case would stop a majority that has worked since, for the sake of one old disk.
