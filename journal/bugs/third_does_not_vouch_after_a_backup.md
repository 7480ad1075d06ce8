# The third doesn't vouch if the trustee has failed

- **Found by** an independent tester (a model). Script: `third_does_not_vouch_after_a_backup.py`.
- **Showed as** two of three that waited after a backup, though one had run throughout.
- **Cause.** Only one peer is told where a log ended, and that one failed. The manual promised that either would do.
- **Not fixed.** With two trustees, [the model loses a write](../trustees.md), and a stopped machine can't name another. The manual now says which peer vouches. A fourth voter avoids the wait.
- **Tests.** `test_stopped_coordinator_waits_for_its_trustee_though_the_third_has_run_throughout`, which is expected to fail.
