# A recovery yielded to a member that had only just joined

- **Found by** `test_a_machine_that_missed_a_restore_joins_it_and_keeps_its_records`, which failed 2 of 21 runs.
- **Showed as** "there is nothing to recover", though all had been killed together.
- **Cause.** A member's mark leaps when it joins afresh, and the others save it only at their next tick. Killed in between, it seemed to hold twelve days of unheard work.
- **Fix.** One leap is no work, if the member's marks for all the others were heard too: those date what it copied. So it takes over their marks as it joins.
- **Test.** `History.ADiskThatHadJustJoinedAfreshHoldsUnheardWorkOnlyIfItsPeersHadGoneOn`.
- **Rejected.** Overlooking every leap: of five, a member may join long after the recovered one stopped, and hold all that came since.
- **Cost.** Others that ran on for 2^20 ticks, to within two, with no restart, and then stop together, would pass for fresh members.
