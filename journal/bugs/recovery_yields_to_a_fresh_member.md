# A recovery yielded to a member that had only just joined

- **Found by** `test_a_machine_that_missed_a_restore_joins_it_and_keeps_its_records`, which failed 2 of 21 runs.
- **Showed as** "there is nothing to recover", though all had been killed together.
- **Cause.** Three ways in which a disk that is killed within a second of another's joining seemed not to have heard of it. The joiner's mark leaps, and is saved elsewhere only a tick later. It then ticks three times in little over a second.
  And a recovered disk that hadn't saved that a majority had joined judged that majority by its marks of the history before.
- **Fix.** A leap and two early ticks are no work, if the member's marks for all the others were heard too: those date what it copied. So it takes over their marks as it joins. A repeated command keeps the marks of each history that it ran.
- **Tests.** `History.ADiskThatHadJustJoinedAfresh`, `History.ARecoveryKnowsTheMarksOfTheLastOne`.
- **Wrong guess.** That the leap was all. In a loop of ten recoveries, each killed as the last member joined, 2 of 2 loops failed at first, 10 of 10 with the leap alone mended, and 1 of 4 without the early ticks.
- **Rejected.** Overlooking every leap: of five, a member may join long after the recovered one stopped, and hold all that came since.
- **Cost.** Others that ran on for 2^20 ticks, to within two, with no restart, and then stop together, would pass for fresh members.
