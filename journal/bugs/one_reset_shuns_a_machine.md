# One reset shunned a machine

- **Found by** an independent tester (a model). Script: one_reset_shuns_a_machine.py.
- **Showed as** a machine that got no runs for 30 s after its connections were reset once.
- **Cause.** Two workers reported the same reset, and `NetworkCuts` took the second report for a repeat.
- **Fix.** Only a report from an attempt that began after the last one is a repeat.
- **Test.** `Blame.ManyReportsOfOneResetAreNoRepeat`.
- **Cost.** None.
