# Health named a user and an upload without a token

- **Found by** an independent tester (a model). It had no script.
- **Showed as** a record's key in the warnings of `/v1/health`, while the coordinators' records were disputed.
- **Cause.** The keepers' accounts of trouble went out as they were, also in any user's 503.
- **Fix.** The API takes keys out of both, unless the request has an admin's token. The scheduler's own keys, which hold only ids, stay.
- **Tests.** `StoredRecord.IsNotNamedToStrangers`, `tests/cluster/test_lost_lists.py`.
- **Cost.** An operator needs the admin's token, or the log, to learn which record it is.
