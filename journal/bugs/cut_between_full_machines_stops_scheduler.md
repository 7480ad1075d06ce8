# A cut between two full machines ended the scheduler

- **Found by** an independent tester (a model). Script: cut_between_full_machines_stops_scheduler.py.
- **Showed as** "bad optional access", a second attempt, and often a run that was set apart.
- **Cause.** `Run::start_if_clear` checked that the checkpoint was within reach, and then dropped the only copies that were, to make room.
- **Fix.** It checks again after making room, so the run resumes from the store.
- **Tests.** `FullMachines.ARestartReadsTheStoreIfTheCopiesInReachMadeRoomForIt`.
- **Cost.** None.
