# A restart waited for room without end

**Found by** an independent tester (a model): restarting_run_never_gets_room.

**How it showed.** A run lost its worker, and another user's run filled the only other. It stayed `running` with no worker for as long as that one lasted.

**Cause.** Restarts only reserved room. Runs were set aside for the heads of queues alone.

**Fix.** After 2 s without room, a restart has others set aside by the same rule as a queued run, and is then the first restart to be tried.

**Test.** `Room.ARunMakesWayForAnotherUsersRestart`.

**Cost.** A fault can now move another user's run.
