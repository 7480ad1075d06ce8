# A run whose log had filled the store never expired, nor did any after it

- **Found by** an independent tester (a model). Script: full_store_stops_expiry.py.
- **Showed as** a store that stayed full until somebody deleted that run.
- **Cause.** The run kept trying to store its log, and `Registry::expire` stopped at the first run that was in use.
- **Fix.** Expiry puts a run away as a delete does, and passes over one that it must wait for.
- **Tests.** `Retention.EndsForARunThatCannotStoreItsLastValues`.
- **Cost.** None.
