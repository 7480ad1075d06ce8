# A deposed scheduler ended an attempt

- **Found by** the cluster simulator, with seed 3661, once other changes had shifted its timing. It wasn't seen on real processes.
- **Showed as** a restart from a checkpoint where only schedulers had failed (P34). One was paused, its successor took the attempt over and crashed, and then the first woke.
- **Cause.** A worker without a scheduler joined any that welcomed it. Until its first write was refused, the woken one judged the workers' claims by its old records, which lacked the values logged since, and ended the attempt. It would also have ended runs that it didn't know.
- **Fix.** A worker joins no scheduler of an earlier epoch than its last, until it has been alone for 30 s and has ended its attempts anyway.
- **Tests.** `Workers.DoNotGoBackToADeposedScheduler`, and that seed.
- **Cost.** A restore can lower the epoch. Workers that were left running then join up to 30 s after they lost the scheduler.
- **Wrong guess.** The trace names the third scheduler, which gave up after half a second, but no worker had an attempt by then.
