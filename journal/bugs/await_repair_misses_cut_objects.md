# await-repair vouched for objects that were cut short

- **Found by** an independent tester (a model). Script: await_repair_misses_cut_objects.py.
- **Showed as** "the store has all its copies" after an interrupted move, with an upload lost.
- **Cause.** The listing dropped the sizes, and the scrub didn't follow pointers. By reading, a pass also counted when a node had failed to check its pointers.
- **Fix.** Each pass compares sizes. The scrub hashes objects, and fails on one that it can't read. A node's failure shows in `health`, and the pass doesn't count.
- **Tests.** `SiteStore.APassNamesAnObjectThatIsCutShortOrGoneWithItsFolder`, `AScrubHashesObjectsAndFailsIfItCannot`, `APassDoesNotCountIfANodeCannotCheckItsPointers`.
- **Cost.** See [the rule](../judging-objects.md).
