# A rolling upgrade from 0.1.0 loses the store meanwhile

- **Found by** an independent tester (a model). Scripts: five_coordinators_cannot_serve_mid_upgrade.py, rolling_upgrade_fails_accepted_runs.py.
- **Shows as** failed uploads with three of five coordinators upgraded, and runs that use up their attempts once separate storage nodes are.
- **Cause.** The store's protocol changed after 0.1.0, and each side refuses the other. No order of machines keeps two of each chunk's three homes usable.
- **Mended: runs wait under this build's scheduler.** It had the same fault as 0.1.0's, with [its own entry](store_outage_uses_up_attempts.md).
  `test_accepted_runs_outlast_an_upgrade_from_the_first_build` takes four runs through a full stop, and through both orders in which the workers go first, with two minutes of mixed builds.
- **Not mended, by decision.** The script's runs fail under 0.1.0's own scheduler, which counts every failure of the store against a run, so no answer of a newer node could make them wait. Only a second protocol in the nodes and clients would help, for one build.
  The changelog and the manual give a full stop as the step from that build. Later builds all speak version 2.
- **Tests,** expected to fail: `test_five_coordinators_cannot_serve_mid_upgrade`, `test_rolling_upgrade_fails_accepted_runs`, in `tests/known_issues/test_machines.py`.
