# A map's fused body could be cut off inside the allocator

- **Found by** an independent tester (a model), by reading. No release had it.
- **Symptom.** None was seen. A cancel or another worker's failure could have jumped out of `malloc`, and left the worker's heap locked or damaged.
- **Cause.** The tapes of a map's body began and ended the profile's laps, for each row. Ending a block's first lap allocates, and the whole map runs where a signal may stop it.
- **Fix.** Those tapes run untimed, within the map's own lap.
- **Test.** `Cutoff.NoLapBeginsInAMapSinceLapsAllocate`.
