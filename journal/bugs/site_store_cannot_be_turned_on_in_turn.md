# The site's store couldn't be turned on by restarting machines in turn

- **Found by** a model that followed the manual on an upgraded cluster. No release had it.
- **How it showed.** After the first of four machines had restarted with `[site_store]`, `await-repair` never returned. The manual says to wait for it before the next.
- **Cause.** The first coordinator labelled the location at once, and `await-repair` then rightly wanted every node to reach it. The one test of turning it on had a single node.
- **Fix.** The label waits until every node has the section. Nothing can be put there without it, so until then repair, the scheduler and `await-repair` ignore the site's store, and `health` names the next node.
- **What failed.** Holding back only the label stopped all repair, since each pass looked for it. Excusing the nodes in `await-repair` alone wasn't tried: it would vouch for pointers that they can't follow.
- **Test.** `test_it_is_turned_on_by_restarting_in_turn_and_holds_nothing_until_all_nodes_have_it`.
