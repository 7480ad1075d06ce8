# The third doesn't vouch if the trustee has failed

- **Found by** an independent tester (a model). Script: `third_does_not_vouch_after_a_backup.py`.
- **Showed as** two of three that waited after a backup, though one had run throughout.
- **Cause.** Only one peer is told where a log ended, and that one failed. The manual promised that either would do.
- **Not fixed.** With two trustees, [the model loses a write](../trustees.md), and a stopped machine can't name another. The manual now says which peer vouches. A fourth voter avoids the wait.
- **Why no rule can mend it.** Take a second course of events. A firewall that rejects connections cuts the third off. The stopped one starts on its trustee's word, and the two confirm a change. Then the trustee fails, and the other's backup is put back.
  The two that remain have the same disks, and have seen the same, as in the tester's case, and going on would lose that change. A lease on the third's word doesn't help, as refusals look like a stopped machine for as long as they last. So only one peer may vouch alone.
- **Tests.** `test_stopped_coordinator_waits_for_its_trustee_though_the_third_has_run_throughout`, which is expected to fail.
