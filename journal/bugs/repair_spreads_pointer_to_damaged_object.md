# Repair spread a pointer to a damaged object, and the sweep deleted the good one

- **Found by** an independent tester (a model). Script: repair_spreads_pointer_to_damaged_object.py.
- **Showed as** an upload that was lost after two disks were replaced by the manual.
- **Cause.** Repair copied the first holder's pointer unread, and any pointer to a chunk let its other objects go.
- **Fix.** Holders that disagree hash their objects, and nothing of a chunk in use is deleted until one that stays has hashed rightly. A node hashes an object before its pointer replaces any file. See [the rule](../judging-objects.md).
- **Tests.** `SiteStore.PointersToADamagedObjectGiveWayToAGoodOneHoweverManyTheyAre`, `SiteStore.RepairPrefersANodesBytesToAPointerToADamagedObject`.
- **Cost.** One read for each chunk that has several objects. Nodes of 0.4.0 can't vouch, so those stay until the upgrade ends.
