# The minority's build takes over during an upgrade

- **Found by** an independent tester (a model). Script: minority_build_takes_over_during_upgrade.py.
- **Showed as** no service, once the one upgraded coordinator of three wins an election. The other two run 0.1.0.
- **Cause.** `Election::follow` claimed a vacant place whatever build most coordinators have. It counted on them to take over, which 0.1.0 doesn't do.
  Release 0.2.0 does, but even a brief term of another build drops the runs' checkpoints.
- **Fix.** No candidate claims while it knows that most coordinators have one other build. Where builds tie, any may.
- **Test.** `Election.AVacantPlaceIsLeftToTheBuildThatMostHave`.
- **Cost.** If the majority's coordinators can't lead, nobody does. One that has stopped counts for 10 s more.
- **Later.** A coordinator that restarted forgot an absent one's build, and two could each count it as the other's. Builds are now kept with the marks, and passed on with them, so the later news wins.
