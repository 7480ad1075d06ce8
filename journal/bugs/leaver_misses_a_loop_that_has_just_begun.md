# A stopping coordinator didn't wait for a loop that had just begun

- **Showed as** one failure of `test_work_before_a_stop_is_kept_though_the_workers_stop_later`, on busy cores. The coordinators left a second after the run began, with no checkpoint, though its status had shown iterations.
- **Cause,** from the logs and by reading. A loop counts as under way once all its workers have told of an iteration. If only the leader had, the run was taken to be between loops, where it can take no checkpoint.
- **Fix.** A leader that has iterated, and has yet to leave its first instance, also holds up the leaver.
- **Test.** `ALeaver.WaitsForALoopInWhichOnlyTheLeaderHasToldOfAnIteration`.
