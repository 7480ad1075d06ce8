# Workers could read or spoil other runs' objects

- **Found by** a reviewer (a model), by reading. It has no script.
- **Showed as** three limits that only the journal or the manual stated. A bucket's URL could overwrite its object for 5 minutes. In a folder, a worker owns what it wrote, and with the nodes' account it reads all. A seal never expires.
- **Cause.** Workers use the site's store directly, and it can't run our checks.
- **Fix.** A bucket's URL is bound to one checksum. A node takes no worker's word that an object is good for an upload. A folder takes no new data once a worker of another machine or account has used it, unless `trusted_workers` is set.
  Workers report that, nodes also look at each file's owner, and a file in the folder makes it last.
- **Tests.** `SiteBucket.GivesNoPassThatCouldWriteOtherBytesLater`, `Certificates.KeepAWorkerFromVouchingForAnObjectOrOwningOne`, `test_a_folder_that_other_machines_workers_reach_takes_data_only_if_they_are_trusted`.
- **Cost.** Clusters whose workers use a folder must add that line, or new data goes to the nodes. Without it, each write costs its nodes a look for that file.
- **Turned down.** Demanding the line for every folder would keep 0.4.0's settings from starting, also where no worker reaches it. Encrypting objects wouldn't stop their deletion.
- **Left.** Whoever has the nodes' account and the mount can read what is there already, and needn't report, so a folder now [needs the operator's word](sites_folder_is_open_to_workers_unasked.md).
  Hiding the random names was tried, with files of mode 0 in a folder that can't be listed. Their owner read them after one `chmod`, and the nodes must list them to collect any. A file system that goes by accounts can't tell the two apart.
  Only encryption could, with the key in a pass. It wasn't built: nodes of 0.4.0 would take such objects for damaged during an upgrade, earlier objects would stay readable, and unless each key followed from its chunk's hash, which the name gives away, a lost key would lose the only copy.
- **Seals are sound.** A chunk never changes, so an old seal gives only bytes of the worker's own runs, which it could have kept, and tells that they are still stored.
