# Missing, late and foreign disks went unnoticed

- **Found by** a model, while it mended the neighbouring bugs. There is no script.
- **Showed as** three cases, of which the first two lost data:
  - A coordinator that started before its `data` was mounted began an empty store. Two such confirmed uploads, which vanished under the mounts.
  - A new cluster that began with every disk missing collected a storage node's disk that was put back.
  - A separate node that crashed on a bare mount point began a store there.
- **Cause.** A store didn't know its cluster, and the records didn't know their stores. The marks that stood in for that, `store.made` among them, lay on the missing disks.
- **Fix.** One rule, in `launch/roster.h`, replaces those marks and the nodes' questions to each other. Each store has a label with its cluster and its own id, and `stores/roster` names one store for each node.
  A node serves only a store that a coordinator has admitted, and checks the label before and after each request. A pass of collection asks again. One unnamed store at a time may take a place by itself, so each write reaches a disk that was there before.
- **Mount points.** No rule among machines can tell a mount point from a new disk, so machines that are restarted in turn would each pass for a replacement. The machine itself can: `node.started` now lists the mounts above its data, and it waits for them.
- **Earlier releases.** A store without a label serves as before, and is labelled once most coordinators have the new build. A cluster that began with labels refuses one that holds chunks.
- **Tests.** `Stores.*`, `AdmittedNode.*` and `test_launch_stores.py`, which replace those of the marks.
- **Cost.** A new file in each store, and a new record. A node that starts takes no write for about 0.1 s, and none while etcd is down. Each request reads the label twice. Each coordinator asks each node ten times a second, and etcd once a second for each node.
  Of several new disks, all but one need `store.accept`. A coordinator whose records' disk isn't mounted no longer answers as an empty one, so after a power cut the others wait for it, or for its note to be deleted.
- **Left.** Disks that are hidden without a mount, as by renaming, one machine at a time and each after all nodes served again, are replacements in every respect. If all are then put back at once, the cluster waits and says so.
- **An independent tester (a model) broke the fix six times.**
  An older copy under the mount point was served, since a missing mount counted only where there was no data, and all stores of earlier releases had one id (late_mount_over_old_store_loses_uploads.py). Now any missing mount counts, and each gets its own id.
  Two disks that changed places looked like a rollback of the records (moved_storage_disk_condemns_the_records.py), so a mark is compared with its own store's. A needless `store.accept` later admitted a mount point (stale_accept_admits_a_mount_point.py), so a node that serves removes it.
  An upgraded cluster adopted and collected any store without a label (upgraded_cluster_erases_a_foreign_store.py), so each node now has one adoption. Records that went back to before the upgrade took the stores for foreign for good
  (rollback_to_before_upgrade_strands_the_stores.py), so `recover` adopts those that the records never saw. A store's missing mount held back its machine's etcd, and so the cluster after a power cut (one_dead_store_disk_keeps_cluster_down.py); now only the store waits.
- **Wrong turns.** A command to accept a disk would need etcd, which `loomsplit up` doesn't keep running, so it is a file. `health` was first 200 before the stores were admitted; a test of `hold-store` showed it.
