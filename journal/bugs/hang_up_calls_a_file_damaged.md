# A hang-up made a sound file count as damaged

- **Found by** a developer (a model), when a unit test failed once. Its shell had ended while the test had stopped a parser, so the system sent SIGHUP.
- **Showed as** "it is damaged: its parser crashed (Hangup)", which is a final error.
- **Cause.** Only SIGKILL and SIGTERM counted as coming from outside.
- **Fix.** SIGHUP does too, so the read counts as unavailable.
- **Test.** `Reader.AHangUpIsNoSignOfDamage`.
- **Cost.** None.
