# A second machine of one name deposed the scheduler again and again

- **Found by** an independent tester (a model). Script: waiting_namesake_deposes_the_scheduler.py.
- **Showed as** 11 handovers in 40 s with no fault, and 8 attempts of a sound run.
- **Cause.** Workers that [wait for their name](second_machine_of_one_name.md) call the other coordinators, which report them as cut off, under the ids of the workers that serve.
- **Fix.** The scheduler ignores such reports about a machine that is in touch, and whose namesake it has just turned away.
- **Test.** `Handover.WorkersThatWaitForTheirNamesakeAreNotCutOff`.
- **Incomplete at first.** After an election, whichever of the two called first had the name, which cost the other's runs an attempt. A worker that is turned away is now told why, and says so in its greetings until it joins.
  A new scheduler admits no such worker in its first second. So a waiting machine joins that much later if the other has gone, and still takes the name of one that is over a second late.
  Tests: `test_a_waiting_namesake_takes_no_name_at_an_election`, `Handover.AMachineThatWaitedGetsItsNameFromANewSchedulerOnlyIfTheOtherStaysAway`.
- **Incomplete again,** said another tester (a model). Script: namesake_takes_the_name_after_a_pause.py. After a lone coordinator's pause of 4.5 s, which makes workers hang up, the waiting machine took the name in four pauses of five.
  A name is now kept for 2 s after its machine was last heard or lost, and for a new scheduler's first 2 s. That is as long as a silent machine keeps it. Other coordinators' reports of the waiting machine are ignored meanwhile, or they would cause a handover.
  Test: `Handover.AMachineKeepsItsNameThroughAPauseOfTheScheduler`. The other unit test now expects 2 s, and no handover.
- **Cost.** A waiting machine joins 2 s after the first has gone, where it joined at once.
- **Its test was weaker** than the expected failure that it replaced, said an independent reviewer (a model). It now checks eight elections, each once the namesake has been heard again.
  Instead of sleeping, it first waits until both waiting workers have logged that their name is taken.
