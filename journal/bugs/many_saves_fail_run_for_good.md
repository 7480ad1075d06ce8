# Many saves failed a run for good

- **Found by** an independent tester (a model). Script: many_saves_fail_run_for_good.py.
- **Showed as** "a run can list no more", after some 40,000 saves on 64 workers, far within the quota.
- **Cause.** The list of saved values was a second log, with a bound of 256 MiB that was meant for the scheduler's memory. It counted the entries that had long been in the store's segments too.
- **Fix.** The bound counts only the entries that wait in memory for an earlier loop. The list's own bytes count towards the quota at once. If too many wait, the latest are dropped, no checkpoint skips them,
  and the attempt starts again when the list has come to them. That costs no strike, and each such attempt lists at least 256 MiB more.
- **Tests.** `ListOfSavedValues.HasNoBoundAndGoesOnAfterThoseThatHadNoRoomToWait`, and the simulator's scene `overtaking`.
- **Cost.** The list's format is the same. A later loop whose waiting entries pass the bound is repeated from there, and `work_at_risk` says so. Splicing stored segments into the list would avoid that, and wasn't built.
