# A restart gave a slow spare a large piece

**How it showed.** On 64 machines with [uneven pieces](../lagging-machines.md), a run made 5.1 iterations a second, and 0.7 to 3.1 after a power cut. Even pieces make 3 to 4.

**Its cause.** Starts take the quickest machines, so the spare is the slowest, and a restart gave it the lost piece whatever its size. Survivors did keep theirs: the order of the ranks was the first attempt's.
The same blindness was in four more places, found by reading:

- With no spare, a lost rank could join a slow machine, and the next plan had even pieces.
- A restart that needed a plan took the latest for so many machines, which might be cut to other lags.
- A run moved back to its full plan even if the workers that were there again were slow.
- After an election had forgotten the lags, a run kept uneven pieces for good, though all machines were well.

**The fix.** Every lineup that keeps a plan may swap a few pieces (`swaps.h`). Where that isn't enough, the restart is cut anew.

**The tests.** `Swaps`, in `swaps_test.cpp`.
