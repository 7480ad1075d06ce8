# A machine with a lossy link keeps its run (open)

- **Found by** an independent tester (a model). Script: lossy_link_keeps_its_run.py.
- **Showed as** a run that was 20 to 130 times slower for over 45 s, beside two idle machines, when one machine lost 10% of its packets. That was four tries of five, on cores that were 95% busy.
- **Cause.** By reading, `StragglerWatch` keeps the least of four probes, which hides losses, and probes an unsuspected machine only once.
- **No fix was tried.** Workers count TCP's repeats, and could report them.
