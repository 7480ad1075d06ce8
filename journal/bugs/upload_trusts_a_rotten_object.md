# An upload was confirmed on an object that had rotted

- **Found by** reading, and listed as a known issue.
- **Showed as** an upload that stored nothing, and couldn't be read, if an equal object had changed without a new version within an hour of its use.
- **Cause.** For a chunk in steady use, a node compared only the object's version.
- **Fix.** It hashes the object for each upload, past this machine's cache. What it has no time for is sent again, and the writer compares those bytes with the object.
- **Tests.** `SiteOutages.AnUploadSkipsNoChunkWhoseObjectHasJustRotted`, `SiteOutages.WithoutTimeToHashOnlyAnUploadUnderWayVouchesForAnObject`.
- **Cost.** Up to half a second for each request that names large arrays, and sending the rest again. `client.upload` avoids both for later runs.
- **Left.** Beyond that half second, an object passes unread if an unfinished upload has seen its bytes, or one that ended within a minute. Otherwise a large upload could never end, since its first chunks are always older than its last.
