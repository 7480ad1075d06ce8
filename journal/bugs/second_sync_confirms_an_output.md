# A second sync confirmed an output

- **Found by** a model that reviewed the causes of other bugs. It has no script.
- **Showed as** nothing yet. A run could succeed though its output's name had never reached the disk.
- **Cause.** A failed `fsync` of the folder counted as passing, so publishing was repeated, and the next one had nothing left to write.
- **Fix.** The run fails, resumably, and the draft is marked. The next attempt takes the name back, and publishes its own. Taking it back at once could remove the output of a run that a repeat of the errand has let succeed.
- **Test.** `OutputTest.AfterAFailedSyncOnlyANewAttemptPublishes`.
- **Cost.** Such a run must be resumed.
