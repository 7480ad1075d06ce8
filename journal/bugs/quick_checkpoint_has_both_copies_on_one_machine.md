# Both copies of a quick checkpoint lay on one machine

- **Found by** an independent tester (a model). Script: quick_checkpoint_has_both_copies_on_one_machine.py.
- **Showed as** the loss of up to 10 minutes of work with one machine, while the other was drained, though `work_at_risk` said seconds.
- **Cause.** With one usable machine, a partner is a neighbour, as suits a cluster of one machine.
- **Fix.** If the scheduler knows of another machine, or that one is away, such a checkpoint goes to the store. A neighbour takes it only if the store fails to, or is slow.
- **Tests.** `TwoMachines.CheckpointsGoToTheStoreWhileOneIsAway`. The mutant `partner_on_the_same_machine` now needs the seeds whose store takes no checkpoint.
- **Cost.** Checkpoints are dearer meanwhile, so they come less often.
- **Left.** With a single worker machine, its loss is that of all workers, and costs `durable_seconds`. So it is once the scheduler has changed and the other machines have stayed away for 10 minutes.
