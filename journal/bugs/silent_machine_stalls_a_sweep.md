# A silent machine stalled a sweep

- **Found by** an independent tester (a model), who tried to break an earlier fix. Script: silent_machine_stalls_a_sweep.py.
- **Showed as** 4 s for each output folder, just after a machine was paused.
- **Cause.** Each survey waited for it anew.
- **Fix.** A request asks no machine again that has kept a survey waiting.
- **Test.** Only the script.
- **Cost.** None.
