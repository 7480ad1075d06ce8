# A stalled upload was called invalid

- **Found by** an independent tester (a model). Script: stalled_upload_is_called_invalid.py.
- **Showed as** `Invalid` and exit code 2 for a good submission, whose link stalled for 30 s or was cut.
- **Cause.** The HTTP server answered 400 to any request that it couldn't read to the end.
- **Fix.** A head or body that times out or ends early gets 503.
- **Tests.** `HttpTest.CallsARequestThatStallsOrIsCutShortWorthRepeating`.
- **Cost.** None.
