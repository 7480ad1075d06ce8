# A fast clock let an abandoned recovery erase work

- **Found by** an independent tester (a model). Script: `fast_clock_lets_abandoned_recovery_erase_work.py`.
- **Showed as** lost uploads and results, with no warning and no `etcd/differed`.
- **Cause.** Every test for later work trusted the date of the command.
- **Fix.** Two rules with no clock. A disk notes its mark at its last work, and whom it hadn't met since its start. A recovery from such a machine yields, unless it knew of that mark. And a disk that worked past the marks that a recovery knew always goes to `etcd/differed`. A repeated command no longer takes leapt marks for knowledge.
- **Tests.** `test_a_recovery_yields_to_those_started_without_it_though_its_clock_was_fast`, `History.ARecoveryYieldsToThoseThatWereStartedWithoutItUntilTheOperatorInsists`, `History.WorkThatARecoveredDiskNeverHeardOfIsKeptWhateverTheClocksSay`.
- **Cost.** Two keys in `standing.json`. To recover from a machine that was away while a sound one restarted and worked, the operator must insist. After a recovery from any but the newest disk, `health` warns and nothing is collected until `etcd/differed` is deleted.
- **Rejected.** Yielding to every unknown mark: the machine that is stopped first could then not be recovered from while the others are whole.

## If the others weren't stopped for the command

- **Showed as** a recovery that won, with the later records only in `etcd/differed`.
- **Fix.** `recover` asks the other voters for their state, and notes the answers. It yields to a majority that serves then, and to any that answers and works later. That is an order of events, and needs no clock.
  For voters that it can't hear, the command and each disk's last work are also dated by uptime, which nobody can set. Both are only further reasons to yield, and a repeated command forgets them.
- **Tests.** `test_a_recovery_with_a_fast_clock_yields_to_those_that_were_not_stopped_for_it`, with and without a cut, and three of `History`. The model in `tests/voters` has no recoveries, so it checks neither rule.
- **Cost.** Four keys in `standing.json`, which earlier releases ignore. `recover` takes 3 s longer if a machine is silent. A command that ran before the others had stopped must be repeated.
- **Rejected.** Letting uptimes overrule the calendar, which would mend [the first command after a clock's correction](corrected_clock_blocks_every_recovery.md). A paused virtual machine's uptime may stand still, so its old command would look new, and win.

## Beyond a cut, and after a boot

- **Showed as** the same, with a fast clock, others that work on beyond a cut, and a boot before they meet.
- **Cause.** Where no order of events was known, clocks still decided that work was earlier than the command.
- **Fix.** [A recovery yields to all work that it hadn't heard of](../recovery-without-clocks.md). The uptimes and the command's date are gone. The same holds against another history, and between two recoveries.
- **Tests.** `test_a_recovery_yields_to_unheard_work_that_every_clock_calls_earlier`, and in `History`: `ARecoveryYieldsToUnheardWorkOfAnyAgeOrHistory`, `InsistingGivesUpNoLaterWork` and `OfTwoRecoveriesTheOneWithUnheardWork`.
