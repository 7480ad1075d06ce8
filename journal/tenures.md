# Keeping a replaced store from counting as a copy

A coordinator was paused, replaced under its name, and woken. A tester (a model) then saw `await-repair` hang. A store was admitted once for each start, and clients keep their connections, so repair and writes went on
to the old machine. A write could be confirmed by it and one other node, and so have one real copy. [Asking whom a name leads to](names-and-disks.md) guards etcd and the election, but not connections that exist.

| Option | Verdict |
| --- | --- |
| The old machine stops its store once it hears of its successor | It may never hear, and a separate storage node has no keeper. |
| A lease: a store serves for some seconds after each check | Writes would stop with the coordinators, though runs go on without them. A paused virtual machine's clock may stand still, too. |
| Clients connect afresh every so often | It leaves a window, and the old machine's own workers may resolve its name to itself. |
| Writers name the disk that they expect | Workers would need the roster, and could have an old one. A successor may have a copy of the disk, label and all. |
| **Each answer tells what its node knows of all nodes' tenures** | Chosen. All but this were only reasoned about. |

A majority with the replaced node has another member. If that one knew of the replacement when it finished the write, the writer hears, discounts the answer, and connects afresh. If it didn't, the write was over
before the repair that `await-repair` waits for, since a pass tells each node before it lists it. So no clock matters, and workers need no news from the scheduler.

A tenure belongs to a process, so every start of a store costs one write to etcd. A stamp costs about 25 bytes for each node, on writes and pings, and nothing on reads.
It rides where release 0.3.0 overlooks bytes, so the two can serve together during an upgrade, unguarded.

My first design let any coordinator give a place to whichever process answered. Two with different connections would have passed it back and forth. Now only a new connection counts, and a machine can't give its own store back a place that it has lost.

**Left:** a cluster's only storage node has no other to give it away. Its clients now [follow its name](bugs/replaced_lone_coordinator_swallows_results.md).
