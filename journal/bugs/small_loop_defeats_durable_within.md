# A small loop kept a large one beside it from its durable checkpoints

- **Found by** an independent tester (a model). Script: small_loop_defeats_durable_within.py.
- **Showed as** a loop with no checkpoint long after `durable_within`, and no warning.
- **Cause.** The run had one date for its durable state, which any loop's checkpoint moved.
- **Fix.** The age is at least that of the loop under way that has gone longest without one, as in `work_at_risk`. The time of a write allows for such a loop before it has been timed.
- **Tests.** `SlowStore.AlsoBesideALoopThatIsStoredOften`.
- **Cost.** The large loop's checkpoints.
