# An upload was confirmed on an object that had rotted

- **Found by** reading, and listed as a known issue.
- **Showed as** an upload that stored nothing, and couldn't be read, if an equal object had changed without a new version within an hour of its use.
- **Cause.** For a chunk in steady use, a node compared only the object's version.
- **Fix.** It hashes the object for each upload, past this machine's cache. What it has no time for is sent again, and the writer compares those bytes with the object.
- **Tests.** `SiteOutages.AnUploadSkipsNoChunkWhoseObjectHasJustRotted`, `SiteOutages.WithoutTimeToHashOnlyAnUploadUnderWayVouchesForAnObject`.
- **Cost.** Up to half a second for each request that names large arrays, and sending the rest again. `client.upload` avoids both for later runs.

## What that fix left

- **Showed as** the same loss, for an array that takes over half a second to hash. An object passed unread on the word of any upload that was unfinished, or had ended within a minute. A large upload could never end otherwise, since its first chunks are always older than its last.
- **Fix.** The coordinator tells the nodes when the request began, its id, and whether its client can send again. Such a client, as ours are, skips only what was seen since it began. Rot after that is no different from rot just after the answer.
  For any other, an ended upload's word counts only if the two overlap, or are tries of one request. Our client falls back on that if it is asked for a chunk that it has streamed.
- **Tests.** `tests/cluster/test_site_rot.py`, whose two uploads of rotten objects couldn't be read before, and `SiteOutages.AnUploadsWordCountsOnlyForRequestsThatOverlapWithIt`.
- **Cost.** With a site's store, each submission sends again what the nodes can't hash in half a second, also within a minute of the last. A sweep sends it once.
- **Turned down.** Just dropping the minute would have a repeat under a new lease send everything again, and so outlast that lease too. The strict rule for all would fail a stream whose last request is delayed, since a node can only overestimate when a request began.
- **Left.** A plain HTTP client that sends chunks and names them later is taken to make one upload, however long it waits, within their hour. A coordinator of 0.4.0 still gets its minute.
