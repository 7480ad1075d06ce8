# Stores that are mounted late lose an upload

- **Found by** an independent tester (a model). Script: stores_mounted_late_lose_an_upload.py.
- **Shows as** an acknowledged upload that vanishes under the mounts, when all storage nodes started before their disks. `health` is ok meanwhile.
- **Cause.** Only a cluster's only storage node leaves `store.made`. Each of several starts empty, even when all do.
- **Fix.** Every node leaves it. One of several that has the mark and an empty store waits until its disk is there, or until all other nodes serve theirs. A running node whose store vanishes takes no writes and calls no chunk missing.
- **Test.** `test_a_store_begins_empty_again_only_while_all_others_have_their_disks` (since replaced by `test_mount_points_alone_confirm_no_write`).
- **Cost.** Emptying only `data/store` on two nodes, or on one while another is down, takes deleting `store.made` too. So does emptying it under a running node, unless that is restarted.
- **A whole `data` that is away** has lost the mark too. So a separate node writes `node.started` beside its configuration, as coordinators do, and makes the mark again from that (`test_separate_storage_nodes_wait_for_disks_that_hold_all_their_data` (since replaced by `test_the_second_of_two_new_disks_takes_an_operators_word`)). Replacing two such nodes at once also takes deleting `store.made`.
- **A trap.** Only a coordinator may ping a store, so a separate node that asked that way waited for ever. `test_repair.py` showed it.
- **Since replaced** by [labels on the stores](missing_disks_that_go_unnoticed.md), with tests of their own.
