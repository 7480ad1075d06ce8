# A small stencil stalled while it was compiled again

- **Found by** an independent tester (a model). Script: small_stencil_stalls_while_compiling.py.
- **Showed as** a stall of over 10 s when one of 16 machines died, for a graph of 616 operations on links with a round trip of 10 ms.
- **Cause.** `deepen_halos` makes ten times the pieces, and spreads their compile time over the whole run. Each restart on other workers waited for all of it.
- **Fix.** If halos added over 30,000 nodes to a run's plan, and no tuned plan is at hand, it restarts with a hasty one that has none. It moves to the tuned plan at a checkpoint once that is compiled. A run with a large plan on all workers now also has a plan ready for the loss of one, as it had for the loss of a machine. The script shows 1.7 s.
- **Test.** `Moves.ARestartWaitsForNoSlowTuningAndMovesToTheTunedPlanLater`.
- **Cost.** The run is slower until it has moved, and takes one more attempt.

## What that fix missed

Found by a model, with the same script.

| It showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A run with `checkpoint_every=0` stalled for 12 s. | It couldn't move later, so it took no makeshift. | It takes one, and begins again once the proper plan is ready, unless it is far along or would gain little. | `Moves.ARunWithoutCheckpointsBeginsAgainWithItsTunedPlanUnlessItIsFarAlong` |
| The stencil never had a standby plan, and kept its hasty one, at a quarter of the speed. | Both waited for a lap of the main loop, which is its last. | They need only an iteration of any loop. | `Moves.ARunLeavesItsMakeshiftPlanBeforeItsMainLoopHasBegun` |
| A standby plan took as long as the tuned one. | It was tuned. | A hasty one comes first, as the attempt starts. | `Moves.ARunThatIsSlowToTuneHasAStandbyPlanFromItsStart` |
| In the unit tests, a run left its hasty plan for too few workers. | The hasty plan's pace was remembered as that width's. | Nothing is learnt from a hasty plan. | `Moves.ARestartWaitsForNoSlowTuningAndMovesToTheTunedPlanLater` |

**Measured,** with all 64 workers and the compiler on 4 cores of a busy machine, with and without checkpoints. A crash 15 s into the run stalled it for 1.3 to 1.5 s, of which 0.3 s was waiting for a plan. A crash 2 to 8 s into it stalled it for 3.2 to 3.6 s, with 2.2 to 2.5 s of compiling. Idle cores weren't to be had, so the 1 s hasn't been shown for this graph. Three of eight runs also lost an attempt that had just begun. Twice that was seen to be a silence between workers, probably in the starved user-space switches.

**Cost.** A long run without checkpoints ends no sooner than before, since it throws away what it did meanwhile. It gains only if it ends on the makeshift. No slow machine is detected during a hasty attempt. A run that has every machine compiles one more plan.

**What this broke.** An independent tester (a model) found that a new scheduler took any adopted attempt for a young one, and began it again (failover_restarts_old_run_from_zero.py). It now goes by the attempt's own age, which the first test above holds.

**Rejected.** Keeping the hasty plan for good would be four times slower here, and could take the run past its time limit.

**Still open.** A crash before the standby plan is ready waits for the hasty compile. Test, expected to fail: `test_crash_before_a_standby_plan_waits_for_the_compiler`.
