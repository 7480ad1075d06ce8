# A takeover waited without end for the only copy of a run's detail

- **Found by** an independent tester (a model). Script: takeover_waits_for_paused_machine.py.
- **Showed as** a run that neither ended nor failed, far past its time limit, after an old disk and a paused machine.
- **Cause.** `Run::stumble` tried again for ever, and no time limit applied before an adoption.
- **Fix.** After 30 s of such tries, the time limit applies to an attempt whose workers are all there. Any run that the store has kept from starting, restarting or being taken over for an hour fails, and can be resumed.
  At first the script still broke, since the status of the failed run needed the same detail. It now comes from the record alone, and says so.
- **Tests.** `WithATimeLimit.ARunThatCannotBeTakenOverEnds`, `Preserving.ATakeoverWaitsAnHourForTheStoreAndTheRunCanThenBeResumed`.
- **Cost.** After an outage of over an hour, users must resume their runs.
- **Left.** The takeover itself needs that copy. A finished run still waits for the store without bound, since failing it would drop its result.
