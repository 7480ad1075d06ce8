# A run that asked for every machine never left a grey one

- **Found by** an independent tester (a model). Script: run_of_all_machines_stays_on_a_grey_one.py.
- **Showed as** a run with `workers=4` on four machines, which stayed on one that was ten times slower.
- **Cause.** A chosen width ruled out any narrower plan, though the same run goes on without a machine that crashes.
- **Fix.** The width binds only the first attempt against slow machines. The run keeps its full plan in mind, and returns to it after the machine's probation.
- **Tests.** `Moves.ARunThatChoseItsWidthLeavesASlowMachineAndGetsThatWidthBack`. It replaces a test that demanded the old behaviour. The simulator's `narrowing` has it too.
- **Cost.** A run with `workers=N` may have fewer for a while, and tries a machine that stays slow again every 10 minutes.
