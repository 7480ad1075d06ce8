# After a stop, the status lacked the checkpoint that the stop had stored

- **Found by** an independent tester (a model), as a lead.
- **Showed as** `durable: False` for all of a run's checkpoints after a stop of all machines, though `run.state` gave the last one. Nothing was lost.
- **Cause.** A checkpoint was listed once it was on record, so the list was always saved one checkpoint behind.
- **Fix.** The line is saved together with its checkpoint. A live status still shows it only once that is on record.
- **Tests.** `Preserving.ACheckpointIsStoredTogetherWithItsLineInTheStatus`, and the check that the tests in `test_launch_stops.py` share.
