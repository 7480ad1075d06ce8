# Stores that are mounted late lose an upload

- **Found by** an independent tester (a model). Script: stores_mounted_late_lose_an_upload.py.
- **Shows as** an acknowledged upload that vanishes under the mounts, when all storage nodes started before their disks. `health` is ok meanwhile.
- **Cause.** Only a cluster's only storage node leaves `store.made`. Each of several starts empty, even when all do.
- **Fix.** Every node leaves it. One of several that has the mark and an empty store waits until its disk is there, or until all other nodes answer, which they do only with their disks. A running node whose store vanishes takes no writes and calls no chunk missing.
- **Test.** `test_a_store_begins_empty_again_only_while_all_others_have_their_disks`.
- **Cost.** Emptying only `data/store` on two nodes, or on one while another is down, takes deleting `store.made` too. So does emptying it under a running node, unless that is restarted.
- **Still open.** A separate storage node whose whole `data` is away has lost the mark too, and looks like a replacement.
