# A run never ended after it restarted on a plan with fewer loops of rounds

- **Found by** an independent tester (a model). Script: restart_with_fewer_rounds_wedges_run.py.
- **Showed as** a status that gave 500 for ever, and no result, after a loop that scatters by computed indices lost one machine of four.
- **Cause.** A checkpoint counted the compiler's loops of rounds under ids that only its own plan has. The next plan's report threw on them. That report is made as the detail is encoded, so no detail could be stored.
- **Fix.** `Attempt` keeps only the counts of users' loops, from workers and from stored checkpoints alike. Workers must still agree on their rounds. If counting throws all the same, the report has no loops, the log says why, and the detail is stored.
- **Tests.** `Rounds.ARunFinishesOnAPlanThatHasNone`. The simulator now renders every status, report and partition that a client sees.
- **Cost.** None.
