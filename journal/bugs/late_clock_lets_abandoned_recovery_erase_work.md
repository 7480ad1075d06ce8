# A late clock let an abandoned recovery erase work

- **Found by** an independent tester (a model). Script: `late_clock_lets_abandoned_recovery_erase_work.py`.
- **Showed as** lost uploads and results, with no warning.
- **Cause.** A clock that had stood still made the command look younger than the others' work.
- **Fix.** Each disk notes how far the others' clocks lead. Work also counts as later if its date is, by that lead.
- **Tests.** `History.ARecoveryYieldsToUnheardWorkOfAnyAgeOrHistoryUntilTheOperatorInsists`, since [no clock decides any longer](../recovery-without-clocks.md).
- **Cost.** One more key in `standing.json`.
- **Rejected.** Marks alone can't tell later work from a restore of a backup.
- **Left.** A disk that last ran under 0.4.0 knows no leads.
