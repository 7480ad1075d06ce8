# A rolling upgrade from 0.1.0 loses the store meanwhile

- **Found by** an independent tester (a model). Scripts: five_coordinators_cannot_serve_mid_upgrade.py, rolling_upgrade_fails_accepted_runs.py.
- **Shows as** failed uploads with three of five coordinators upgraded, and runs that use up their attempts once separate storage nodes are.
- **Cause.** The store's protocol changed after 0.1.0, and each side refuses the other. No order of machines keeps two of each chunk's three homes usable.
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_five_coordinators_cannot_serve_mid_upgrade`, `test_rolling_upgrade_fails_accepted_runs`, in `tests/known_issues/test_machines.py`.
