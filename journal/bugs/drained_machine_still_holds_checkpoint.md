# A drained machine held the only copies of a checkpoint

Found by an independent tester (a model). Scripts: `drained_machine_still_holds_checkpoint`, `drained_machine_holds_the_checkpoint`.

**How it showed.** A machine was stopped as soon as `workers` called it drained, and the run that had left it started again from nothing.

**Cause.** A worker was drained once it had no assignment, whatever copies it held.

**Fix.** It is `draining` until each of its copies has been replaced or stored. Drained workers don't count as holders, so those checkpoints go to the store after 3 s.

**Test.** `Preserving.AWorkerIsDrainedOnlyOnceNoRunDependsOnItsCopies`.

**Cost.** A drain takes that much longer.
