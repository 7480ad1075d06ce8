# A queued run took a restart's memory

- **Found by** an independent tester (a model). Scripts: queued_run_takes_restarts_room.py, sweep_overtakes_its_restarts.py.
- **Showed as** a run that stood still after one worker's crash, or a restart of the cluster, until its user's next run had ended.
- **Cause.** Room was reserved only for a restart that lacked it, and not for one that was being compiled, or awaited workers or its adoption. A user's own runs were never set aside.
- **Fix.** `hold_room_for` reserves what the run last needed until it has booked its memory, for up to a minute. A new scheduler doesn't know that, and reserves seven eighths of as many workers. A later run of the same user that gets ahead all the same is set aside.
- **Tests.** `Room.AQueuedRunDoesNotTakeThatOf*`, `Room.ARunThatHasOvertakenItsUsersRestartMakesWay`.
- **Cost.** Large new runs wait meanwhile. One with no checkpoints that starts after that minute can't be set aside.
