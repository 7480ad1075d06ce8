# An object that its server couldn't read still counted

- **Found by** an independent tester (a model), who tried [the new rule](../judging-objects.md). Scripts: rotten_object_still_confirms_an_upload.py, await_repair_never_names_rot_in_a_bucket.py.
- **Showed as** a confirmed upload that couldn't be read, after rot on MinIO's disk. After a restart, `await-repair` never returned.
- **Cause.** Size and ETag stayed, and a failed read didn't end the trust in that version. The scrub took one object's failure for an outage.
- **Fix.** `await-repair` hashes afresh, and a failed read ends the trust. An object that fails while the label can be read counts as no copy, and its owner is named. It isn't deleted, and reads still say "unavailable".
- **Tests.** `test_an_object_that_the_server_cannot_read_is_named_and_confirms_no_upload`.
- **Cost.** In a partial outage, `health` may call such data lost until it can be read again.
- **Left.** Until a node has tried to read it, a rotten object that was used in the last hour lets an upload skip its chunk, as a node's own file does.
