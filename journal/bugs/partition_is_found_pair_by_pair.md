# A partition was found pair by pair

- **Found by** independent testers (models). Scripts: partition_is_found_pair_by_pair.py, cut_restart_waits_for_store_timeouts.py.
- **Showed as** a stall of 7 to 16 s, where 5 are promised, when one cut parted the worker machines into halves. If one side had lost the store too, it was 30 s.
- **Cause.** The scheduler learnt only of the pairs that the failed plan used, so the next attempt mixed both sides and waited out another 3 s. Since [an earlier fix](cut_discards_quick_checkpoint.md), it also gave holders of a checkpoint three tries at a store that they couldn't reach.
- **Fix.** At the first silence between two workers that the scheduler hears, `RollCall` has one worker of each machine open TCP connections to all others and to the storage nodes. The answers are in before the attempt is given up. They count only if an attempt does fail, and a pair only if neither could dial the other. No checkpoint is sent to the store by a machine that is known to lack it. While anyone sits out, the call is repeated every 3 s, so no attempt is lost to see whether the cut has healed.
- **Tests.** `Blame.*` in `tests/unit/coordinator/blame_test.cpp`, `Preserving.ARestartWaitsForNoHolderThatIsCutFromTheStore`, and the simulator's `partition` trials, which allow 5 s and one attempt. The script now shows 3.2 s.
- **Cost.** A call opens a connection for each ordered pair of machines. A quick checkpoint whose holders all lack both the store and the other side is given up at once, where a cut that healed within 12 s used to spare it.
- **Limits.** A cut that lets connections open, such as one that drops only large packets, is still found pair by pair.
