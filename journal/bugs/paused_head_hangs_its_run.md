# A run stood still while the head of its team was paused

- **Found by** an independent tester (a model). Script: paused_head_hangs_its_run.py.
- **Showed as** a run that lacked memory on three idle workers, for up to 10 minutes.
- **Cause.** A team's memory is in its head's process, so it stays booked on the lenders until the head answers. Nothing ended a paused head.
- **Fix.** If a waiting run or a checkpoint lacks that memory, the scheduler has a lender kill the head (`silent_heads.cpp`). The lender kills only a child of its own supervisor, and says when that is gone. Only then is the booking released. A head that isn't paused first gets 10 s to join again, or a cut that heals could cost several heads' checkpoints at once. The script's run iterated again after 4.2 s.
- **Options that lost.** Releasing the booking alone would overfill the machine. A supervisor that kills any stopped child would cost checkpoints when nobody needs the memory, and would do nothing if it were paused too.
- **Tests.** `Lending.ASilentHeadIs*`, and `tests/cluster/test_making_way.py`.
- **Cost.** The head's copies of quick checkpoints are lost, as in a crash. Each has another holder. There are two new messages.
