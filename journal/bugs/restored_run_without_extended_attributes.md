# Without extended attributes, a restored run failed on its own output

- **Found by** reading, as what [an earlier fix](restored_run_fails_on_its_own_output.md) left.
- **Showed as** "it exists already", for a run that had succeeded after the backup.
- **Cause.** An extended attribute was the only mark of the run, and NFS 3 has none.
- **Fix.** Where none can be set, the mark is the microseconds of the output's time of modification. The bytes are compared as before.
- **Test.** `OutputTest.ARestoredRunKnowsItsOwnOutputWithoutExtendedAttributes`, which makes that call fail. Nothing ran on NFS.
- **Cost.** Such an output's time is off by up to a second. Once in a million, another file with the very same bytes passes for the run's own.
- **Left.** Storage that has neither extended attributes nor times to the microsecond.
