# An upload after the site's store was lost stored nothing

- **Found by** an independent tester (a model). Script: upload_after_site_loss_stores_nothing.py.
- **Showed as** an upload that was acknowledged at once, and could never be read.
- **Cause.** A node that couldn't look at the object let the pointer vouch for it. The API also trusted its last answer for a few seconds.
- **Fix.** Only a good object counts as held for one who has the bytes, and the API remembers no large chunk. See [the rule](../judging-objects.md).
- **Tests.** `SiteStore.AnUploadSkipsNoChunkWhoseObjectCannotBeLookedAt`, `UploadsTest.ALargeChunkIsAlwaysAskedForAgain`.
- **Cost.** In an outage, large inputs are sent again, and land on the nodes. Each submission with one asks the store three times.
- **Sound already.** A worker whose output equals a stored object compares the bytes first (`SiteStore.AnOutputThatEqualsADeletedObjectIsWrittenAgain`, which passes on 0.4.0 too). An earlier upload that a run names still counts as held if there is no time to hash it: that confirms no write, deletes nothing, and the run's read checks it.
