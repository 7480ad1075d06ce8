# An empty coordinator erased the storage nodes

- **Found by** an independent tester (a model). Script: `empty_coordinator_erases_storage_nodes.py`.
- **How it showed.** A lone coordinator was moved, and started once before its disk was mounted. It began a new cluster, which collected every chunk.
- **Cause.** Only `node.started` told a lost disk from a first start, and the folder from `init` lacks it.
- **Fix.** A cluster begins only once every storage node, the coordinators' own included, has answered and listed nothing. If all disks were missing at once, a coordinator that later gets its own back keeps it in `etcd/differed`, which stops collection.
- **Test.** `test_no_cluster_begins_over_a_store_that_is_silent_or_holds_data`.
- **Cost.** A first start waits for all storage nodes. Beginning again needs them emptied.
- **A disk that returns** to a cluster that began with every disk missing is told by [its label](missing_disks_that_go_unnoticed.md).
