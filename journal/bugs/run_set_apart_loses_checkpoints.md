# A run that was set apart lost its quick checkpoints

- **Found by** a model, from reading. It was reproduced on a local cluster, by twice aborting the coordinator while its black box named the run.
- **Showed as** a resume from the very beginning, though the workers had held a checkpoint of iteration 3,090.
- **Cause.** The scheduler ignored the copies of a run that had killed its predecessors, and then dropped them as nobody's.
- **Fix.** Once its end is on record, such a run has its checkpoints stored as a cancelled one does. If schedulers go on dying of a run that has ended, the next leaves its copies alone, for a resume to use.
- **Tests.** `Preserving.ARunThatIsSetApart*` and `Preserving.AnEndedRunThatKillsSchedulersKeepsItsCopiesUntouched`.
- **Cost.** If reading the run's detail is what kills, two more schedulers die. A scheduler waits for one write to etcd before it reads an ended run's detail.
- **Left.** After those further deaths the copies are spare: another run may take their memory, and a stop or a drain doesn't wait for them.
