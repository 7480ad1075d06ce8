# A new scheduler failed runs that awaited a lost worker

**Found by** an independent tester (a model): new_scheduler_fails_runs_that_await_a_lost_worker.

**How it showed.** A worker was away during an election. Every run that needed its memory failed 2 s later.

**Cause.** Lost workers are known only in the scheduler's memory.

**Fix.** For its first 10 minutes, a scheduler fails no run for memory that was submitted before its election.

**Test.** `Memory.ANewSchedulerWaitsTenMinutesForWorkersThatItsRunsMayNeed`.

**Cost.** Such a run that can never fit takes 10 minutes to fail.

**Left.** A run that is submitted after the election, and needs a worker that was lost before it, still fails, resumably. Mending that needs the list of workers in etcd.
