# Long runs of a graph that had been short stayed without a slot

- **Showed as** 16 of a sweep of 20 runs that failed at their time limit of 7 s, on one worker, though each needs about 1 s alone. Ten short runs of the graph had come before. No answer changed, and another user still got its turn within 4 s.
- **Cause.** After eight short runs, a graph's runs begin without a slot, up to 16 on a worker. Nothing took them off again. And only a run that succeeded could end that trust, so 16 that timed out together were followed by 16 more.
- **Fix.** Such a run takes a slot once it has computed for a quarter of a second, which ends the trust. If none is left, it goes back into the queue, and later goes on from its last checkpoint. One that has computed for over a second stays.
  Sixteen need 4 to 5 s to get that far, which still counts against their limits, but for what is done again. So the harm is 5 s, and no longer five times a run's length. On a busy host, two such sweeps then lost 12 runs and 1, with lengths that weren't equal.
  Sending all of them back when the first turns out long would be sooner, but one slow run in a stream of short ones would then restart a dozen.
- **Test.** `Cores.LongRunsThatBeganWithoutASlotWaitForOneAfterAll`.
