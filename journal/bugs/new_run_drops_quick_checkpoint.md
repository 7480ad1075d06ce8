# Another run's start cost a run its quick checkpoint

Found by an independent tester (a model). Scripts: `new_run_drops_quick_checkpoint`.

**How it showed.** A large run started and ended on the same workers. One crash then restarted the first run from nothing.

**Cause.** `make_room` dropped both copies of a quick checkpoint without storing it.

**Fix.** A run that would push copies out keeps its booking, and starts once their checkpoints are durable. That also holds for its own. Each gets three tries, so a full store holds up no run.

**Test.** `Preserving.AQuickCheckpointIsStoredBeforeItMakesRoom`.

**Cost.** Such a start, or restart, waits for a durable checkpoint to be written.
