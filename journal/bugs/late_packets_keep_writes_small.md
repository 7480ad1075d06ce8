# Machines that were robbed of their cores sent checkpoints in the smallest writes

- **Showed as** a checkpoint that took 2.7 times the slowest link's bare time on 64 machines.
- **Cause,** as imitated. Late packets looked like a queue, and the queue that was allowed went by the predicted iteration, which was a fraction of the real one.
- **Fix.** Only the steady part of the delay counts, and the allowance goes by the measured iteration. [The figures](../useful-time.md#why-a-checkpoint-took-27-times-its-link) are from an imitation, and the 64 machines have not been tried again.
- **Test.** `SlowStore.WritesMayQueueForAShareOfTheMeasuredIteration` has the allowance. The rest is a matter of speed.
