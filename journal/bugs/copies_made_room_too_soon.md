# Quick checkpoints made room too soon

- **Found by** a model that followed two testers' leads, in the scheduler's unit tests. Neither was reproduced on a real cluster.
- **Showed as** an attempt lost to "the worker no longer holds the checkpoint" with no fault, and a quick checkpoint that was dropped unstored after a brief outage of the store.
- **Causes.** A run that needed the memory waited until the copies were stored, but not until a restart had read them. And `evacuate` spent its three tries within a moment when the store was away.
- **Fix.** The other run also waits until the restart has loaded, for 30 s at most. After a failed try the scheduler writes to the store itself. If that fails too, the tries start again, for up to 2 minutes.
- **Tests.** `Preserving.CopiesThatARestartIsReadingMakeRoomOnlyOnceItHasThem` and `Preserving.AQuickCheckpointOutlastsAnOutageOfTheStoreBeforeItMakesRoom`.
- **Cost.** A run that needs that very memory starts later by that much.
- **Incomplete,** if [the store was full, or stayed down](full_store_loses_quick_checkpoints.md).
