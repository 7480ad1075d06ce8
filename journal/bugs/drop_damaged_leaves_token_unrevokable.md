# A token outlived its user's record

- **Found by** an independent tester (a model). Script: drop_damaged_leaves_token_unrevokable.py.
- **Showed as** an admin's token that nothing could revoke, after `recover --drop-damaged` had dropped its user's record.
- **Cause.** Authentication read only the token's record, and revoking finds that only through the user's.
- **Fix.** A token counts only while its user's record names it. That also covers clusters which were recovered earlier.
- **Tests.** `test_a_token_whose_users_record_was_dropped_is_refused`.
- **Cost.** One more read of etcd for each token, at most four times a second.
