# Two figures were briefly wrong

- **Found by** an independent tester (a model), in the record of release 0.4.1, once each in 547 faults. There is no script, and both causes are from reading.
- **`work_at_risk`** was 2 s too low while two storage nodes were cut off. `CheckpointKeeper::record` calls `keep_durable` before the record is saved, so the figure is right for a loss of workers, but not of the scheduler too. Nothing was listed as durable too early.
- **`planned_bytes`** was 0.3% over two workers' memory for under a second. It adds `room_left`, which probably still had a quick checkpoint that had been replaced. No plan was seen to start without room.
- **Fix** of the first. The status asks the function that judges every wait for a checkpoint, which counts only those on record. Tests: `Levels.OneThatIsNotOnRecordLeavesItsWorkAtRisk` and `Levels.NorDoesADurableOne`.
- **Open:** the second. No fix has been tried, and it has no test.
