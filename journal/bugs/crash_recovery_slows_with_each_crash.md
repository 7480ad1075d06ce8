# Recovery slowed with each crash

- **Found by** an independent tester (a model). Script: crash_recovery_slows_with_each_crash.py.
- **Showed as** a stall of 2.4 s at the 16th crash of a run without checkpoints, where 1 s is promised.
- **Cause.** `back_off` grew with the run's strikes, which only a new checkpoint clears.
- **Fix.** The pause starts over when an attempt loses a worker after it has iterated, or after 3 s. The strikes stay, so a run still fails after 30. Other failures keep their pauses, or a full store would use up all attempts in a moment.
- **Test.** `Blame.ACrashOfAnAttemptThatIteratedIsFollowedByNoPause`.
- **Cost.** A run that crashes its worker soon after its first iteration uses up its attempts sooner.
