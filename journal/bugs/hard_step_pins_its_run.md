# A long step after cheap ones kept its run from being drained or set aside

- **Found by** an independent tester (a model). Script: `hard_step_pins_its_run.py`.
- **How it showed.** After 120 steps of 8 ms came one with a long inner solve. The run stayed on a drained worker beside an idle one, and another user's run waited, for as long as that lasted.
- **Cause.** A stop took no checkpoint that left over 250 ms of earlier outer steps to redo. The outer loop could give none until the long step ended.
- **Fix.** A move takes such a checkpoint once it has waited 5 s, and as long as the redo, if that is at most a quarter of the attempt.
- **Test.** `Moves.ALittleIsRedoneIfNoBetterCheckpointComes`. The script's drain now takes 6 s.
- **Cost.** That redone work, where a better checkpoint would have come within the next 5 s.
