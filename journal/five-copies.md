# The store of five coordinators

The manual says that five survive the loss of two. But a chunk had three homes and counted as written on two. Without two nodes, three chunks in ten couldn't be written, and a fresh upload could be lost.

Only the last was built.

| Option | Verdict |
| --- | --- |
| Confirm on all three homes | It loses nothing, but one absent node stops writes. |
| Three copies on the first three nodes that answer | It needs no more room. But a chunk that lies on two absent nodes no longer counts as held, so uploads are sent again, and each stand-in's copy is later removed one by one. |
| Five copies from five nodes on | Three coordinators with many storage nodes would pay for what their records can't survive. |
| **As many copies as coordinators, and at least three** | Chosen. Majorities, tenures and claims work as before. |

The first three homes stay the same, so stored chunks are found, and repair adds two. While 0.4.0 still schedules, it keeps three.

It costs five coordinators two thirds more room, and a writer sends three copies in place of two. 
At first repair didn't ask whether that fits, and a tester (a model) filled disks that were 60% full by upgrading them (upgrade_of_five_fills_their_disks.py; `FiveCoordinators.AddNoFurtherCopiesWhereThoseWouldLeaveNoRoom`).
Now it leaves out fourth and fifth copies that would crowd a node. Three outlast any two nodes, so `await-repair` is content with them.
