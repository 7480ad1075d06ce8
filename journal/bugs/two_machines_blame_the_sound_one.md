# A run on two machines never left the lossy one

- **Found by** a developer (a model), with the test of leaving a lossy link, which CI didn't run.
- **Showed as** a run that stayed 20 to 60 times slower, while one sound machine after another sat out: in 4 of 9 tries.
- **Cause.** One link doesn't show which end is bad, so names broke the tie, each time in the same way.
- **Fix.** The machine that such a guess has spared loses the next tie, for 10 minutes.
- **Tests.** `Grey.ARunOnTwoMachinesLeavesTheLossyOneAtItsSecondGuess`, and `test_lossy_links.py`.
- **Cost.** The first guess may still put a sound machine out for a while.
- **Still open.** Five of six real runs then left it, after 24 to 32 s. In the sixth a sound machine was blamed, and the run still had the lossy one after 45 s. That wasn't traced, so the case `no cut` of `test_lossy_links.py` is expected to fail at times.
