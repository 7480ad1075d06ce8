# Defragmenting etcd without risking its data

Release 0.3.0 [ended the quota's alarm](bugs/etcd_alarm_is_never_cleared.md) by having every coordinator defragment its member at once. etcd's changelogs show two bugs in Debian's 3.4.23 there.
A snapshot that is applied meanwhile can corrupt the database (issue 20271, fixed in 3.4.38 and 3.5.23). A copy that fails, as on a full disk, ends in a panic (3.4.35 and 3.5.17). I reproduced neither.

| Option | Verdict |
| --- | --- |
| Defragment only when caught up | A snapshot then takes a lag of 5,000 entries. That is unlikely, but a cut during a long copy does it. |
| Watch the lag, and kill the member in time | The watcher can be paused too. |
| Defragment the stopped member's file | Needs `etcdctl` or `etcdutl`, by release, and `etcd-server` has neither. |
| Start it in isolation, as `recover` does | Without a majority etcd serves no request. |
| Join afresh | The leader sends its file with the free pages. |
| **Restart it with its peer port elsewhere** | Chosen. |

A member reads its peers' messages from streams that it dials itself, and falls back on requests of its own to send. Only a snapshot needs the leader to dial it. So a member that listens where nobody looks
votes and catches up as usual, and no snapshot can arrive. One that needs a snapshot fails the read that shows it to have caught up, and is started again in the ordinary way.

The turn is a flag among the keepers, since etcd takes no write under its alarm. Two shielded members couldn't hear each other, but would harm nothing. A lone member needs no shield.
It costs two restarts of each member, at a time when the cluster has stopped anyway.

**A wrong guess.** I took the bytes in use just after a compaction as final. Freed pages count only after later writes, so once under load all three members saw nothing to gain, and cleared the alarm with their files nearly full.
A member now looks again, and all get 3 s to see the alarm.

**A second wrong guess.** The test still failed now and then, with one member never defragmented. I blamed pages that came free later still, and raised the looks from two to five. It then failed 1 time in 16 on busy cores.
On a bare etcd, one write after the compaction is enough, and clearing the alarm is such a write: 19 MB in use before it, 0.5 MB after.

**The cause** was in that failure's logs. All three members compacted within 60 ms. One then never looked again, never restarted and reported no error, which only one path allows: two had claimed the turn at once, and it withdrew.
It dropped its watch as it did, counting on the alarm to remind it, but the winner cleared that for all. Any restart of etcd lost the duty in the same way. The keeper now holds it until a shielded look has succeeded. Then 16 of 16 passed, which is too few to prove much. A test that interrupts a turn fails without the change.
