# etcd: the election, and disks that forget

*Its handling of rolled-back and damaged disks is superseded in part by [damage.md](damage.md).*

All figures are from one 32-core machine that was busy with compilers (load average about 36 when I looked), with
real processes on loopback addresses and etcd 3.4.23. `tests/cluster/measure_launch.py` repeats the tables. A "kill" is
SIGKILL, which keeps the page cache: real power cuts and real networks are not measured here.

## The election

**Problem.** A new scheduler is needed within about 5 s, also when the lost machine held etcd's leader. etcd's own
recipe is a key under a lease, but a change of etcd's leader renews every lease, so the two waits add up.

**Choice.** No lease. The leader rewrites a key every 0.5 s. A candidate that has seen that key's revision stand still
for 3 s, and has been in touch with etcd for the last 1 s, claims the place by compare-and-swap. etcd's election runs
during those 3 s and not after them. A beat that waits for a slow disk is ahead of the claim in the log, and defeats it.
The epoch is the revision of the claim, and the fence compares that revision. I didn't build the lease version.

| The scheduler's machine is | It also leads etcd | New scheduler: median, worst of 4 | Workers are back: worst |
| --- | --- | --- | --- |
| killed | no | 3.06 s, 3.07 s | 3.09 s |
| killed | yes | 2.88 s, 2.99 s | 3.20 s |
| paused | no | 2.77 s, 2.94 s | 3.04 s |
| paused | yes | 2.80 s, 4.09 s | 4.28 s |

**Crowded machines.** Three coordinators and two workers were pinned to one core with busy loops, for 45 s, once each.
I built two ways to fail over a read: members in turn, with a timeout that doubles (commit `712578c`), and hedging, where
the slow member keeps its request while the next is asked too.

| Busy loops | In turn | Hedged |
| --- | --- | --- |
| 10, 24 | no change of scheduler | no change of scheduler |
| 40 | stood down; elected again after 26 s, as the load ended | stood down; elected again after 6 s, but read its records only as the load ended |

I guessed that the stand-down came from timeouts closing connections, so that each retry paid for a TLS handshake.
Hedging didn't prevent it, so that was not the main cause: at 40, reads took over 5 s either way. No candidate replaced a
leader that still held its place, in any of these logs. I kept hedging because it has no timeout to tune; the evidence
that it is better is that one run.

## Disks that forget

**Problem.** Raft assumes that a member remembers its log and votes. To see what happens otherwise, I stopped b, wrote
through a and c, stopped c, gave a its older data with the check below defeated, and started a and b. They elected a
leader, and answered that the confirmed write didn't exist.

| Option (only the last was built) | Why not |
| --- | --- |
| Rely on etcd's panic when the leader remembers a longer log | There is no such leader in the case above. |
| Replace the member at every start | It needs a majority of the others, so nothing comes back after a power cut. |
| Count starts, and tell the others | It misses a snapshot taken while the machine runs. |
| Compare etcd's commit index with what the others saw | It is not synced by itself (see below), so a power cut would look like a rollback. |
| A mark that counts up about once a second, told to the others only once durable | Chosen; `src/launch/member_state.h`. |

The marks leave a gap of about a second. If the others have a majority, a write through them closes it: that majority
then holds all that the returning member ever promised. If etcd then keeps crashing on the data, the member is replaced,
which also covers a damaged log. What can't be closed: a is rolled back, b was away for the whole lost period, and c is
down. To a and b that is exactly an intact majority with one machine down, which must come back by itself. They waited
3 s for c, which lost data when c took longer: [damage.md](damage.md) has what replaced that.

**First start.** Two empty disks and a silent third machine may be a new cluster or an emptied majority, so a cluster is
founded only when all answer and all are empty. One coordinator records the disks' random ids, and only those very disks
may start as founders. An emptied majority waits for `loomsplit recover`. I didn't automate that: an unmounted disk looks
empty, and the survivor may lack confirmed writes.

**Random faults.** `measure_launch.py disks 75 SEED` loses one disk at a time, and within 0.6 s kills any number of the
machines. It found two bugs that the scripted tests had passed over:

1. All three seeds: a node that started right after a kill found etcd's port still open, and exited. It now waits 3 s.
2. Seed 3: the cluster never came back. Six further runs of 40 s didn't repeat it. The cause is that etcd writes a bare
   commit index to a buffer and doesn't sync it (`MustSync` in `raft/node.go`). After all were killed, two members had
   forgotten that a promotion was committed, and waited for the third, whose disk was now empty. A write after the
   promotion fixes it. The test that I wrote from this guess failed 4 times of 4 before, and passed 4 of 4 after.

Since then, seeds 1 to 4 ran 49 empty disks, 26 old disks, 43 plain restarts and 174 further kills. All 2,501 confirmed
writes were on every member at the end.

## Smaller findings

- `--client-cert-allowed-hostname` breaks the JSON gateway, which dials its own member without verifying it and then
  fails the name check (`embed/serve.go`, `pkg/transport/listener.go`). I had wanted it to keep workers' certificates out
  of etcd. Only the peer port has that check.
- The transaction that crosses the quota is applied, and then reported as "database space exceeded"
  (`etcdserver/apply.go`). The client treats that error as an unknown outcome.
- The strict reconfiguration check refuses a learner while any voter is down (`mayAddMember`), so five coordinators
  couldn't replace a disk with one machine away. It is off.
- `loomsplit up` is ready in 0.27 s with 4 workers, 0.34 s with 64 and 0.63 s with 256; with three coordinators in
  0.93 s (medians of 5; the worst was 2.5 s). A lone member runs with a 50 ms election timeout.
