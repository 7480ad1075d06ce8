# Moving `data/etcd` aside needs a restart

- **Found by** an independent tester (a model). Script: moving_etcd_aside_now_needs_a_restart.py.
- **Shows as** a coordinator that stays out after the manual's step, though `health` says why. Release 0.2.0 joined afresh.
- **Cause.** Records that vanish under a running coordinator now count as a disk that is away, which is meant.
- **Fix.** The manual now says to stop the machine first. The script, which doesn't, still fails.
