# A stopped run was unreadable while its checkpoint was stored

- **Found by** an independent tester (a model). Script: stopped_run_is_unreadable_while_stored.py.
- **Showed as** `Unavailable` from `logs`, `saved` and `state` after a cancel, on a healthy cluster whose store took over 25 s for the last checkpoint. The status gave no reason.
- **Cause.** Readers waited for the run to be at rest, which includes that transfer.
- **Fix.** The scheduler says whether a stopped run is storing values, a checkpoint or nothing. Logs and saved values wait only for values. `state` waits for the checkpoint until 15 s after the end,
  and then gives the latest that is durable, or says that one is on its way. The status says so too, under `queue`.
- **Test.** `Preserving.HoldsUpNoReaderOfTheLogAndSaysThatItGoesOn`.
- **Cost.** None.
