# A small stencil stalled while it was compiled again

- **Found by** an independent tester (a model). Script: small_stencil_stalls_while_compiling.py.
- **Showed as** a stall of over 10 s when one of 16 machines died, for a graph of 616 operations on links with a round trip of 10 ms.
- **Cause.** `deepen_halos` makes ten times the pieces, and spreads their compile time over the whole run. Each restart on other workers waited for all of it.
- **Fix.** If halos added over 30,000 nodes to a run's plan, and no tuned plan is at hand, it restarts with a hasty one that has none. It moves to the tuned plan at a checkpoint once that is compiled. A run with a large plan on all workers now also has a plan ready for the loss of one, as it had for the loss of a machine. The script shows 1.7 s.
- **Test.** `Moves.ARestartWaitsForNoSlowTuningAndMovesToTheTunedPlanLater`.
- **Cost.** The run is slower until it has moved, and takes one more attempt.
- **Still open.** A crash in a run's first seconds, before those plans are ready, waits for the hasty compile, here 1.1 s. A run with `checkpoint_every=0` can't move, so it then waits for the tuned plan. Test, expected to fail: `test_crash_before_a_standby_plan_waits_for_the_compiler`.
