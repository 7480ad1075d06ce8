# A run that waited for a held checkpoint's memory stopped runs that fit

- **Found by** an independent tester (a model), in the fix for [a full store](full_store_loses_quick_checkpoints.md).
- **Showed as** idle workers for as long as the store was full. A run that fitted stayed queued behind one that couldn't start, or was set aside for it and never came back.
- **Cause.** Reserving and setting aside assumed that memory which no assignment holds is about to be free. Copies that await the store may keep it for days.
- **Fix.** Nobody is set aside for a run that can't fit beside such copies. Once the store has refused a run's copies for 10 s, placement counts their memory as gone.
  A run that needs it then has no reservation, and its user's next few runs may pass it. Until then it keeps its reservation, so a sound store costs it no turn.
- **What it broke.** At first time alone counted. Another tester (a model) showed that small runs whose checkpoints took 14 s to store then passed a large one without end (`slow_store_starves_a_large_run.py`).
- **Tests.** `HeldRoom.*`.
- **Cost.** Runs that fit may wait for a whole transfer, or for two failed rounds and those 10 s. A tester (a model) saw 77 s beside a full store on a link of 16 Mbit/s (`slow_full_store_idles_workers.py`).
  Once the store has room, that run claims its memory like any other, so it may have to wait for those that passed it.
