# A replaced coordinator can't join while a dead one's name doesn't resolve (open)

- **Found by** an independent tester (a model). Script: replacement_needs_a_dead_peers_name.py.
- **Showed as** an etcd that exited every 2 s, in four tries of four on five coordinators, while `health` said only that it was catching up. One more loss then stopped the cluster.
- **Cause.** A joining etcd resolves every member's name, and 3.4.23 panics on one with no address. A rolled-back or damaged disk joins in the same way, which wasn't run.
- **No fix was tried.** At least `health` could name the missing name.
