# `work_at_risk` counted checkpoints whose copies were gone

Suspected by an independent tester (a model), from reading.

**How it showed.** Only in the test: another run took the memory of a quick checkpoint's copies, and the status went on saying that under a second was at risk.

**Cause.** The figure came from the run's list of checkpoints, which `make_room` and the loss of a partner don't change.

**Fix.** A quick checkpoint counts only while two workers hold each piece.

**Test.** `Preserving.WorkIsAtRiskOnceItsCopiesHaveMadeRoom`.

**Cost.** A status looks through the workers' copies.
