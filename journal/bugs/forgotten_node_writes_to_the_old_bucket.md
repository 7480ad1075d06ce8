# A node that was forgotten in a move sent results to the old bucket

- **Found by** an independent tester (a model). Script: forgotten_node_writes_to_the_old_bucket.py.
- **Showed as** results that were gone with the old bucket, after a clean `await-repair`.
- **Cause.** Nodes pointed to an object in a bucket without looking, and nothing compared their locations.
- **Fix.** Each node looks. One that doesn't find it sends the write to the nodes' disks, and tells `health`. `await-repair` has one node make a file that all must find. Comparing settings would miss mounts, and refuse two names of one server.
- **Tests.** `SiteStore.NodesThatWereForgottenInAMoveConfirmNothingInTheOldLocation`, `ANodeThatWasForgottenInAMoveIsFoundBeforeAnyWrite`.
- **Cost.** A request to the bucket by each of a chunk's nodes.
- **Left.** A chunk whose nodes were all forgotten still goes to the old location, until `await-repair` or another chunk gives that away.
