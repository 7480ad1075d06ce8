# A slow streamed upload lost its start

- **Found by** an independent tester (a model), with `long_streamed_upload_loses_its_start`.
- **Symptom.** It failed after an hour, or after a minute's stall on a store that was short of room.
- **Cause.** Nothing renewed the grace of the chunks that had been sent.
- **Fix.** A thread posts them to `/v1/chunks/hold` every 15 s.
- **Test.** The slow case of that name in `tests/known_issues/test_collected_inputs.py`, which must now pass. No upload of over an hour was tried.
- **Cost.** On a store that is short of room, deleting such an upload at once frees it after a minute, not seconds.

The first fix renewed with `Grace::sent`, and the test still failed: only a write extends that one's minute.
