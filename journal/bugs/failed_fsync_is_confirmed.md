# A chunk whose fsync had failed was confirmed

- **Found by** an independent tester (a model). Script: failed_fsync_is_confirmed.py.
- **Showed as** an acknowledged upload or result that was gone after the site's folder was mounted again.
- **Cause.** The writer tried again, took its own failed file for an existing object, and read it back from the page cache.
- **Fix.** A failed write spends its name and removes its file. A node whose sync of the folder fails sends the write to the nodes' disks, since another's sync could then succeed and mean nothing.
- **Tests.** `SiteFaults.LoseNothingThatWasAcknowledged`. Five of its six cases fail on 0.4.0.
- **Cost.** One round trip for each repeat. That chunk's garbage stays 5 minutes longer.
