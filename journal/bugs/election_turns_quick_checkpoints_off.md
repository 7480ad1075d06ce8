# An election could turn a run's quick checkpoints off for a minute

- **Found by** an independent tester (a model), as a lead.
- **Showed as** "the worker has the checkpoint already" in a worker's log. That checkpoint and the next minute's went to the store, which is slower but loses nothing.
- **Cause.** A new scheduler spreads again a checkpoint that the last had yet to record. A partner that has it refuses, and any refusal was taken for a firewall.
- **Fix.** A failure to spread a checkpoint from the first 3 s after an adoption sends only that one to the store.
- **Test.** `Preserving.ACopyThatTheLastSchedulerSpreadDoesNotTurnPartnersOff`. It wasn't reproduced on real processes.
