# A replaced checkpoint's chunks were reported lost

- **Found by** an independent tester (a model). Script: dead_chunks_reported_lost.py.
- **Showed as** "no copy left" in the log, for a loop whose checkpoints came back to the same bytes during a long repair.
- **Cause.** A pass excused a missing chunk only if it was no longer live, and didn't look for it again.
- **Fix.** It looks once more, between two lists of the live chunks. A false report now needs the chunk to go and come back within that moment.
- **Test.** `Claimed.OneThatIsReleasedAndStoredAgainDuringAPassIsNoLoss`.
- **Cost.** A pass that finds a loss makes one more list.
