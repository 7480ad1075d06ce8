# hold-store didn't keep objects in the site's store

- **Found by** an independent tester (a model). Script: hold_does_not_keep_site_objects.py.
- **Showed as** a backup that restored without a result.
- **Cause.** The hold kept a node's file. Once bytes had replaced the pointer there, nothing kept the object.
- **Fix.** A node spares every object of a chunk that it holds.
- **Tests.** `SiteStore.SparesWhatABackupHoldsThoughBytesHaveReplacedItsPointers`.
- **Cost.** A held chunk's duplicates stay too. Under holds that overlap, they stay for as long as the chunk does.
