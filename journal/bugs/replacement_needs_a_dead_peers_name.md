# A replaced coordinator can't join while a dead one's name doesn't resolve

- **Found by** an independent tester (a model). Script: replacement_needs_a_dead_peers_name.py.
- **Showed as** an etcd that exited every 2 s, in four tries of four on five coordinators, while `health` said only that it was catching up. One more loss then stopped the cluster.
- **Cause.** A joining etcd resolves every member's name, and 3.4.23 panics on one with no address. A rolled-back or damaged disk joins in the same way.
- **Fix.** Only Go's own resolver gives no address and no error, with `hosts: files` in `nsswitch.conf`. A joining etcd now uses the C library's (`GODEBUG=netdns=cgo`). It tries the name for 30 s, and then matches the members by their URLs. It joins as a learner as before, and the dead member stays a member.
- **Test.** `test_an_old_disk_catches_up_though_a_peers_name_does_not_resolve`, on three coordinators, with the name hidden from the joining etcd. On five with a dead one, the tester's script passes for an empty disk, and so did a first form of the test for a rolled-back one. That form was dropped, since six such clusters on two cores seldom got as far as their founding.
- **Cost.** Those 30 s, which etcd fixes. An etcd that was built without cgo ignores the setting.
