# A run that waited for a held checkpoint's memory stopped runs that fit

- **Found by** an independent tester (a model), in the fix for [a full store](full_store_loses_quick_checkpoints.md).
- **Showed as** idle workers for as long as the store was full. A run that fitted stayed queued behind one that couldn't start, or was set aside for it and never came back.
- **Cause.** Reserving and setting aside assumed that memory which no assignment holds is about to be free. Copies that await the store may keep it for days.
- **Fix.** Nobody is set aside for a run that can't fit beside such copies. Once a run's copies have waited 10 s on a worker, placement counts their memory as gone.
  A run that needs it then has no reservation, and its user's next few runs may pass it. Until then it keeps its reservation, so a sound store costs it no turn.
- **Tests.** `HeldRoom.*`.
- **Cost.** Runs that fit may wait for those 10 s. If a sound store takes longer over a checkpoint, later runs may pass the one that waits.
  Once the store has room, that run claims its memory like any other, so it may have to wait for those that passed it.
