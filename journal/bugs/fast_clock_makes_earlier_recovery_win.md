# A fast clock made the earlier recovery win

- **Found by** an independent tester (a model). Script: `fast_clock_makes_earlier_recovery_win.py`.
- **Showed as** a stale disk's records in service.
- **Cause.** Recoveries are ordered by their ids, which began with each machine's own date.
- **Fix.** They are dated by the median of the voters' clocks. Comparing ages instead could give two machines different verdicts.
- **Tests.** `History.TheLaterRecoveryWinsThoughTheOthersClockIsFast`.
- **Cost.** None.
