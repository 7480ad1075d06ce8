# A shorter retention never took effect

- **Found by** an independent tester (a model). Script: `shorter_retention_never_takes_effect.py`.
- **Showed as** runs that stayed after restarts one at a time, with no warning.
- **Cause.** The scheduler took [the longest retention](replaced_coordinator_erases_results_early.md) only at its election, and the last election comes before the last restart.
- **Fix.** It follows the longest throughout its term, up or down.
- **Tests.** `test_a_shorter_retention_takes_effect_after_restarts_one_at_a_time`.
- **Cost.** The elected coordinator asks its own keeper four times a second.
