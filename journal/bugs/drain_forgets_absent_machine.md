# `drain` didn't know a machine that was away

- **Found by** an independent tester (a model). Script: drain_forgets_absent_machine.py.
- **Showed as** "there is no worker or machine", for a paused one, after a change of scheduler.
- **Cause.** A scheduler knows only the workers that have greeted it. No record lists the machines.
- **Not mended.** The error now names that cause (`Drain.ANewSchedulerSaysThatAMachineMayBeAway`), but the script still fails. Accepting any name would hide typing errors, and a list of machines needs a new stored format.
