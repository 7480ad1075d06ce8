# The minority's build takes over during an upgrade

- **Found by** an independent tester (a model). Script: minority_build_takes_over_during_upgrade.py.
- **Shows as** no service, once the one upgraded coordinator of three wins an election. The other two run 0.1.0.
- **Cause.** `Election::follow` claims a vacant place whatever build most coordinators have. It counts on them to take over, which 0.1.0 doesn't do.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_minority_build_takes_over_during_upgrade`, in `tests/known_issues/test_machines.py`.
