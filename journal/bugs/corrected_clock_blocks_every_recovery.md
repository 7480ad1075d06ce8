# A corrected clock blocked every recovery

- **Found by** an independent tester (a model). Script: `corrected_clock_blocks_every_recovery.py`.
- **Showed as** coordinators that waited for each other, however often `recover` ran.
- **Cause.** [The noted leads of the clocks](late_clock_lets_abandoned_recovery_erase_work.md) were out of date, and put another's last work in the future. Insisting depended on the same dates.
- **Fix.** A tentative recovery notes its rivals' marks, and the next command counts them as known. Work that was heard of before a command is earlier than it, by any clock.
- **Tests.** `test_an_operator_can_insist_on_a_recovery_after_a_fast_clock_was_set_right`, `History.AnOperatorCanInsistAfterAFastClockWasSetRight`.
- **Cost.** One key in `standing.json`. The first command still yields if the others worked on after that machine had stopped.
- **Rejected.** Dropping the leads: a clock that was set right looks like one that has lost time, and then the recovery must yield.
