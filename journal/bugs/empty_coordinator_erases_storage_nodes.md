# An empty coordinator erased the storage nodes

- **Found by** an independent tester (a model). Script: `empty_coordinator_erases_storage_nodes.py`.
- **How it showed.** A lone coordinator was moved, and started once before its disk was mounted. It began a new cluster, which collected every chunk.
- **Cause.** Only `node.started` told a lost disk from a first start, and the folder from `init` lacks it.
- **Fix.** A cluster begins only once every storage node, the coordinators' own included, has answered and listed nothing. If all disks were missing at once, a coordinator that later gets its own back keeps it in `etcd/differed`, which stops collection.
- **Test.** `test_no_cluster_begins_over_a_store_that_is_silent_or_holds_data`.
- **Cost.** A first start waits for all storage nodes. Beginning again needs them emptied.
- **Left.** A store doesn't know its cluster. A new cluster that began with every disk missing still collects a storage node's disk that is put back before any coordinator's.
