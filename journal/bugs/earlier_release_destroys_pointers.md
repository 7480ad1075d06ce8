# Release 0.3.0 deleted pointers, and nothing brought them back

- **Found by** an independent tester (a model). Script: earlier_release_destroys_pointers.py.
- **Showed as** lost data after going back to 0.3.0 and forward again, with every object intact.
- **Cause.** Only a pointer could lead to an object.
- **Fix.** Reads search the site's store once no node has a copy, and repair stores what it finds. Raising `FORMAT` would have shut out 0.4.0 as well. See [the rule](../judging-objects.md).
- **Tests.** `SiteStore.AChunkOutlivesAllItsPointers`. It replaces the end of a test that expected such a chunk to be called lost.
- **Cost.** Each such chunk is read and written once, and takes twice its room for one pass.
