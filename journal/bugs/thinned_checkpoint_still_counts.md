# A quick checkpoint that had lost a holder was never made safe again

Found by an independent tester (a model). Scripts: `thinned_checkpoint_still_counts`.

**How it showed.** A run resumed from a quick checkpoint after a crash. Ten seconds later a second crash restarted it from nothing.

**Cause.** Some pieces had one copy left, and nothing copied them again before the next checkpoint.

**Fix.** A quick checkpoint with a piece on fewer than two workers doesn't count in `work_at_risk`. If no newer one has replaced it after 3 s, it goes to the store. The wait keeps the restart's own loading quick.

**Test.** `Preserving.AQuickCheckpointThatHasLostAHolderIsAtRiskUntilItIsStored`.

**Cost.** Up to one more durable checkpoint for each fault.
