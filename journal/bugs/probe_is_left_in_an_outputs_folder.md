# A submission could leave its probe in an output's folder

- **Found by** reading. It has no script.
- **Showed as** an empty `.loomsplit-*.unfinished` folder that nothing removed, since no run had been made.
- **Cause.** `FileErrands::landmarks_for` removed it under the submission's own stop token, so not once the client had left or the coordinator was stopping. Nor did it if laying it seemed to fail.
- **Fix.** After any failure every machine is asked to remove it, for up to 3 s beyond a stop.
- **Test.** `Probe.IsRemovedThoughItsSubmissionIsStopped`.
- **Cost.** Such a stop can take 3 s longer.
- **Left.** A coordinator that crashes just then, or a `mkdir` that a hung mount carries out later. The manual says that such a folder may be deleted.
