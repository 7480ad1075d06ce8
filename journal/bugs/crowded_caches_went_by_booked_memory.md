# The rule for crowded caches went by booked memory

- **Showed as** a busy machine of 32 cores that gave the main job one or two workers, at a third of the best throughput, and then moved those runs. No answer changed.
- **Cause.** The rule applies if one run fits the caches. It took the run's size from the memory that its plan books, with checkpoints and overhead: 79 MiB for a loop that goes through 10. So it never applied.
- **Fix.** A prediction has its main loop's `working_bytes`, and the rule goes by those.
- **Tests.** `Cores.NoWidthIsTriedThatWouldOverflowTheCachesManyTimes` and `Prediction.CountsWhatTheLoopGoesThroughAndNotAllThatWorkersBook`.
