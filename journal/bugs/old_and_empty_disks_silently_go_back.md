# An old and an empty disk served earlier records

- **Found by** an independent tester (a model). Script: `old_and_empty_disks_silently_go_back.py`.
- **Showed as** a healthy cluster without an upload, and with a revoked token.
- **Cause.** `is_informed` was content once all answered, though an empty disk witnesses nothing.
- **Fix.** If some majority may have left no trace but on the disk in doubt, that one waits for `recover`, and names the newest disk. A peer that has heard it at least every 5 s since it ran, with no call timing out, spares the wait.
- **Tests.** `test_an_old_disk_waits_beside_an_empty_one_and_a_peer_that_was_away`, `Search.ThreeWithAnOldAndAnEmptyDiskServeNoEarlierRecords`.
- **Cost.** Three coordinators that all stop or lose power, and come back with one empty disk, need `recover`. Four voters don't.
- **Failed attempt.** A note of an orderly stop on the disk: see [trustees.md](../trustees.md).
- **Left.** Two bad disks of three can still lose a change: if both go back to moments that no mark exposes, or if one is emptied as the other goes back by a second within those 5 s.
