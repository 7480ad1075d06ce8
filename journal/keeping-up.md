# Checkpoints that keep up with the faults

## The problem

A loop with 2 GiB of state ran on four machines of one core, of which one was killed every 20 s. It made 1.4% useful work: every attempt began at iteration 35, and ended near 52 without a checkpoint.

- One fault gave no rate of faults, so the interval stayed as if there were none.
- 3 s after each loss the weakened checkpoint went to the store, on the cores that the restart needed.

## Decisions

- A run's first fault stands for a rate, of one in the time that it has executed.
- A weakened checkpoint is replaced by a fresh one, and goes to the store only if none comes within the time of a write.
