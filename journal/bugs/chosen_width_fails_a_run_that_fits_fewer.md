# `workers=N` failed a run that fits on fewer

- **Found by** an independent tester (a model), by reading. There is no script.
- **Showed as** a failure for memory, in a unit test, where the plan for N workers gathers an array and the plan for one doesn't.
- **Cause.** Only the width that was asked for was compiled.
- **Fix.** Before such a run fails or waits, the other widths up to N are searched.
- **Test.** `Memory.ARunTakesFewerWorkersThanItAskedForIfOnlyThatFits`.
- **Cost.** A run that fits nowhere takes a few more compiles to fail.
