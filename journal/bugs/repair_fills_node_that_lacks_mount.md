# Repair filled a node that lacked the mount

- **Found by** an independent tester (a model). Script: repair_fills_node_that_lacks_mount.py.
- **Showed as** a disk that was sized for pointers, and stayed at its reserve.
- **Cause.** Any failure to take a pointer made repair send the bytes.
- **Fix.** Repair waits for a node that can't use the site's store, or lacks its section, and goes on with that node's other chunks.
- **Tests.** `SiteStore.RepairWaitsForANodeThatLacksTheMount`. `IsUsedOnceMostNodesHaveIt` expected the bytes, and now expects the wait.
- **Cost.** Those chunks lack one pointer meanwhile. Bytes that 0.4.0 has copied stay.
