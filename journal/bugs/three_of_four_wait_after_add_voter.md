# Three of four waited if one had missed `add-voter`

- **Found by** an independent tester (a model). Script: `three_of_four_wait_after_add_voter.py`.
- **Showed as** no scheduler, with three sound voters.
- **Cause.** That one's log had three voters, so it rightly waited for a commit that two of four can't make.
- **Fix.** Coordinators restart for the voter, and it joins, only while all three run.
- **Tests.** `FourthVoter.JoinsOnlyWhereAllExpectItAndNoOther`, `FourthVoter.CoordinatorsRestartForItInTurn`.
- **Cost.** No voter can be added while a coordinator is away.
