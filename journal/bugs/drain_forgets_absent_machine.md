# `drain` didn't know a machine that was away

- **Found by** an independent tester (a model). Script: drain_forgets_absent_machine.py.
- **Showed as** "there is no worker or machine", for a paused one, after a change of scheduler.
- **Cause.** A scheduler knows only the workers that have greeted it. No record lists the machines.
- **Fix.** The cluster record lists the machines, from its version 3 on. Accepting any name would have hidden typing errors. The same list keeps a lost machine on the page and in `health` after an election.
- **Test.** `Absentees.*`.
