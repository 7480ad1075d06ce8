# A power cut while five coordinators join a recovery

- **Found by** an independent tester (a model), as a lead. Script: lead_five_recover_power_cut.py, with `power 5 --recover`.
- **Shows as** a cluster that waits after the power is back: one coordinator is a learner, two have given up their data, and two wait for the learner's records.
- **Cause.** Not known. A guess: some resumed the old history while others began to join the recovery, so that neither has a majority.
- **Open.** It didn't show in nine further rounds, so there is no test. `health` advises another `recover`, which wasn't tried.
