# A second machine of one name deposed the scheduler again and again

- **Found by** an independent tester (a model). Script: waiting_namesake_deposes_the_scheduler.py.
- **Showed as** 11 handovers in 40 s with no fault, and 8 attempts of a sound run.
- **Cause.** Workers that [wait for their name](second_machine_of_one_name.md) call the other coordinators, which report them as cut off, under the ids of the workers that serve.
- **Fix.** The scheduler ignores such reports about a machine that is in touch, and whose namesake it has just turned away.
- **Test.** `Handover.WorkersThatWaitForTheirNamesakeAreNotCutOff`.
- **Left.** After an election, whichever of the two calls first has the name. That costs the other's runs an attempt. Expected to fail: `test_a_waiting_namesake_takes_the_name_at_an_election`.
