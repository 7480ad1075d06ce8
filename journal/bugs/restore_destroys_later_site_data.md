# A restore deleted all later objects at once

- **Found by** an independent tester (a model). Script: restore_destroys_later_site_data.py.
- **Showed as** later uploads that were gone when an operator went back to the `data` that was moved aside.
- **Cause.** Grace and holds protected only pointers, and the restored nodes had none for those.
- **Fix.** A node that starts under a hold, as each restored one does, spares the objects of chunks that it hasn't heard of. One that has heard of the chunk, or has run for long, overrules it. A new disk doesn't.
- **Tests.** `SiteStore.ARestoreSparesTheObjectsThatAreNewerThanItsBackup`.
- **Cost.** If all nodes restart under a hold, the garbage of that moment stays up to 23 hours. A whole day would keep it for ever on a lone node with nightly backups.
- **Left.** After that time they go. Nothing tells them from garbage.
- **Incomplete,** said another tester (a model). Script: restart_after_restore_destroys_later_site_data.py. A node with a new disk overruled the others once it had restarted. Now no node does within 23 hours of its start.
