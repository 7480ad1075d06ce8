# A fast clock let an abandoned recovery erase work

- **Found by** an independent tester (a model). Script: `fast_clock_lets_abandoned_recovery_erase_work.py`.
- **Showed as** lost uploads and results, with no warning and no `etcd/differed`.
- **Cause.** Every test for later work trusted the date of the command.
- **Fix.** Two rules with no clock. A disk notes its mark at its last work, and whom it hadn't met since its start. A recovery from such a machine yields, unless it knew of that mark. And a disk that worked past the marks that a recovery knew always goes to `etcd/differed`. A repeated command no longer takes leapt marks for knowledge.
- **Tests.** `test_a_recovery_yields_to_those_started_without_it_though_its_clock_was_fast`, `History.ARecoveryYieldsToThoseThatWereStartedWithoutItUntilTheOperatorInsists`, `History.WorkThatARecoveredDiskNeverHeardOfIsKeptWhateverTheClocksSay`.
- **Cost.** Two keys in `standing.json`. To recover from a machine that was away while a sound one restarted and worked, the operator must insist. After a recovery from any but the newest disk, `health` warns and nothing is collected until `etcd/differed` is deleted.
- **Rejected.** Yielding to every unknown mark: the machine that is stopped first could then not be recovered from while the others are whole.
- **Left.** If the others weren't stopped for the command, only clocks tell whether they worked on before it or after. A fast one then lets the recovery win, and their records wait in `etcd/differed`. Work is noted within about two seconds, so a crash sooner after a start leaves it to the clocks too.
