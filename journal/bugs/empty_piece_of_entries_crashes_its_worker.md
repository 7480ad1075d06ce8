# A sender with no entries crashed its worker

**How it showed.** The simulator ended with SIGFPE on `--arrays --seeds 4000000049`, as soon as its machines had [uneven paces](../lagging-machines.md). No even cut had shown it.

**Its cause.** The kernel of `pack_listed` found the size of a term by dividing its operand's bytes by the number of entries, and that piece had none.

**The fix.** Such a piece has terms of no size, and sends none.

**The test.** `simulate_arrays_with_lags`, which has that seed.
