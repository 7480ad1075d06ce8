# Runs that logged kept a full store full

- **Found by** an independent tester (a model). Script: `logging_runs_keep_a_full_store_full.py`, also with `--adopt`.
- **Showed as** a store that had freed nothing 90 s after 400 MiB of uploads were deleted, and runs that stood still. Nothing was lost.
- **Cause.** A cycle. The store refused three runs' logs, so the scheduler stopped hearing the third. Its worker's unsent messages might name chunks, so nothing was collected, and so the store went on refusing.
- **Fix.** Workers [name such chunks at once](waiting_log_holds_up_repair.md). That leaves an adopted attempt, whose replay waits in the same line. If the store is short of room and has refused any run's values for 10 s, that attempt ends, with no strike.
- **A first fix failed.** It looked only at the replaying run's own values. Another tester (a model) showed that those are held, and never offered to the store (`adopted_logger_still_keeps_a_full_store_full.py`). Its unit test had the same mistake.
- **Test.** `Adoptions.MakeWayForCollectionIfAFullStoreHoldsUpTheirReplay`.
- **Cost.** Such a run restarts from its checkpoints, even if there is nothing to free.
- **Weighed.** Collecting all but that attempt's chunks is unsafe, as their grace ends. Hearing it out of turn would leave the scheduler's memory unbounded.
