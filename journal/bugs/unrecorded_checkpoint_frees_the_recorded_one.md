# A checkpoint that the store couldn't record was listed, and freed the one on record

- **Found by** an independent tester (a model). Script: store_then_scheduler_loses_recorded_checkpoint.py. The fault campaign had met the listing.
- **Showed as** a run that went back to its start, or behind checkpoints that its status had listed, if the store failed and then the scheduler.
- **Cause.** A quick checkpoint counted even if the detail couldn't be stored. The last recorded one stayed only if a third would fit. The next scheduler knew only that one.
- **Fix.** The recorded one always stays. Where there is no room for both, the new one goes. A checkpoint is listed only with the write that records it, and a stopping machine also waits for the record of a durable one.
- **Tests.** `Levels.TheOneOnRecordStaysWhereThereIsNoRoomForAnother`, `Levels.OneIsListedOnlyOnceItIsOnRecord`.
- **Cost.** On nearly full workers, a crash during an outage of the store costs the work since the outage began. The status lists no new checkpoint during one.
- **Rejected.** Recording quick checkpoints in etcd. The values that were logged before one are in the detail, and a restart from it would skip them.
