# A restart waited for a busy compiler

- **Found by** `tests/faults/campaign.py` on 4 loaded cores, once the five-solver graph was back in it.
- **Showed as** a stall of 5.6 s after a machine was replaced. The graph compiles in 0.3 s on idle cores, but took two compiles of over 2 s each.
- **Cause.** A restart always waited for the best plan for the cluster as it now was, though its last plan would have run on the workers at hand.
- **Fix.** After 0.3 s, `restart_with_plan_at_hand` takes any compiled plan for at least half its width. If that is for other machines or far fewer workers, the run moves once a proper one is ready. It also serves a restart whose new plan doesn't fit.
- **Test.** `Moves.ARestartWaitsForNoCompilerIfAnEarlierPlanWillDo`.
- **Cost.** One more attempt, and a slower run until then. A run that had all workers, and fails before its standby plans are ready, has no such plan.
