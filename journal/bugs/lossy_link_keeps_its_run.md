# A machine with a lossy link keeps its run (partly mended)

- **Found by** an independent tester (a model). Script: lossy_link_keeps_its_run.py.
- **Showed as** a run that was 20 to 130 times slower for over 45 s, beside two idle machines, when one machine lost 10% of its packets. That was four tries of five, on cores that were 95% busy.
- **Cause.** By reading, `StragglerWatch` keeps the least of four probes, which hides losses, and probes an unsuspected machine only once.
- **Fix.** Workers report the links on which TCP repeats itself ([grey-machines.md](../grey-machines.md)).
- **Tests.** `Grey.*`.
- **Left.** With two or three clusters on four cores, the run left within 45 s in four tries of five. Noisy processors probably delay the verdict, so `test_lossy_link_keeps_its_run` stays a known issue.
