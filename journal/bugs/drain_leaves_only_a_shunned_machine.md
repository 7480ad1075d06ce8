# A drain left only a machine that sat out

- **Found by** an independent tester (a model). Script: drain_leaves_only_a_shunned_machine.py, which another model rebuilt from the tester's summary, in two forms.
- **Showed as** one of these, with two machines:
  - One had been refused memory, and the run had gone to the other. Draining that one moved the run back, where it failed.
  - They were cut from each other, and the one that had the runs was drained. New runs then had "no worker", though the other was idle and could run them alone.
- **Cause.** A machine that sits out counts as usable when there is no other, and a drain took that for somewhere to go. The blame for a cut took no account of drains.
- **Fix.** A drained run counts only workers that don't sit out, and that haven't failed this run since they were started. Only the drain moves it, not a better placement. A drained machine takes the blame for a cut first.
- **Tests.** `Moves.ADrainedRunStaysWhileTheOnlyOtherMachineSitsOut`, `Moves.ADrainedRunWaitsWhileTheOnlyOtherMachineSitsOutForFailingAnother`, `Moves.ADrainedMachineTakesTheBlameForACut`.
- **Cost.** Such a drain lasts until the run ends, or the faulty worker is restarted. `health` may name a drained machine for a cut that is another's fault.
- **Limit.** A new scheduler doesn't know which workers have failed a run.
