# Serving with a majority

**Problem.** A disk may have gone back in time, and can't tell. So with one of three coordinators away, [another's restart stopped the cluster](bugs/restart_with_one_away_stops_cluster.md),
and after a loss of power it waited for all three. That entry proves that three disks alone can't do better. It leaves two ways out: evidence that isn't on a disk, and a fourth disk.

## The model came first

`tests/voters` runs the real `decide` and `hear` over a small Raft, which changes its members as etcd does: at commit, with the commit index saved only along with a later entry.
The search tries every history with one rollback, up to two elections and one free write. Each design that lost is the real one with one input hidden from the rules.

| Design | Verdict |
| --- | --- |
| Three, as built, through reboots and restarts | Safe in 207,000 states |
| Marks alone | Loses a write made since the last mark |
| All answer, and start in any order | The rolled-back disk and a stale one elect each other |
| A receipt on the disk | It goes back with a backup |
| A receipt that a start doesn't void | After a crash, it matches the backup that was taken at the last stop |
| Four, as built, also while the fourth joins | Safe in 766,000 states |
| Four, each keeping its own term | A member leads one term twice, and a follower confirms an entry that it lacks |
| The peers' terms, as they last read them | The same, if they read them before the forgotten election |
| Four by the configuration, not by the logs | A disk goes back to before the promotion, and makes two of three with a stale one |
| The fourth counts once its promotion is committed | A stale member that doesn't know of the commit needs only the forgetful one's vote |
| A learner vouches | It was in no majority |

The last three rows are why "just allow four" was wrong: a cluster of four has three voters whenever one is added or replaced. So keepers read the voters' ids from etcd's log and snapshots.
Asking etcd wouldn't do, since it opens its clients' port only once it has a majority.

Random histories add empty disks, replacement, five voters and liveness. They aren't exhaustive, and the model has its own copy of the keeper's steps for joining and for receipts.
They lost nothing in 50,000 seeds each of three, four and five voters. Seed 14548 of a joining fourth stalls: the learner has the longest log, so it grants no vote, but doesn't know that it may stand.
That needed no bad disk, until I let a member start whose log is as long as any. It remains if that member's disk goes back just then. Starting it anyway could lose a write, so it waits until the learner's disk is emptied. `voters_test` has that history as a known issue.
The model also takes a decision and its start for one step. When I first let a trial write count however old it was, it lost writes: a keeper that hangs between the two, while another disk goes back, could do that.

## The receipt

It was later [replaced by a peer's word](trustees.md).

| Option | Verdict |
| --- | --- |
| In `/run`, or `XDG_RUNTIME_DIR` for users | Two places. A start by hand would leave the service's receipt valid, which the model shows to be unsafe. |
| Written only by an orderly stop | A crash is a restart too, and the commoner one. |
| After a crash, trust the same inode and the last length seen | No further process, but it misses a log that is put back in place by less than the last look. |
| **In `/dev/shm`, closed by a clerk that waits for etcd's lock** | Chosen. It sees the log just after etcd's last write. |

My first version named only the data's folder in the open receipt. `rsync` of an old copy under a paused etcd would have been certified. The keeper now notes the newest file's identity and length 20 times a second.
An independent tester (a model) still lost an acknowledged run, 3 times in 3. It froze the machine before the keeper's next look, and overwrote the files where they lay. So an empty seal lies beside the log, and a receipt is void
if that has been written, or if the log's times were set. That covered tools that restore a folder, but not overwriting the log alone with new times. I wrongly held that only asking the keeper before each acknowledgement would.

### A log that is overwritten under etcd

Such a log is, byte for byte, one that etcd never added to. No look at the file can tell, however frequent, so the evidence has to be in memory.

| Option (all by reasoning, but the last) | Verdict |
| --- | --- |
| Ask etcd for its index at an orderly stop | It writes on while it stops, and a crash leaves nobody to ask. |
| Share etcd's descriptor (`pidfd_getfd`), and read its offset after the end | Exact, but the copy keeps etcd's lock, and etcd reopens each new file under that lock. Containers forbid the call. |
| fanotify, which names the writer | Only for root. |
| inotify alone | etcd itself closes and reopens files, so the expected count depends on its release. |
| Trust a file whose times haven't changed since the last look | A crash under load would mostly count as a reboot. |
| **etcd's offset from `/proc` while it lives, and inotify from the last look to its end** | Chosen. |

Each look notes how far etcd has written, whatever the file holds. After the end the log must reach that far, be the same inode, be open to no writer, and have been closed by one writer only. The kernel counts while every process is paused.
inotify merges equal events in a row, so the folder is watched too, to keep them apart. The seal and the test of times are gone.

The same loss had a second way in, which release 0.3.0 has too: if etcd alone ended, its keeper restarted it unchecked. Now every start checks the receipt. Four new cases fail without the change: the log alone, a writer that keeps it open, an orderly stop, and etcd's own crash.

The price: the count dies with the last process that holds it. So the unit now lets the clerk live (`KillMode=process`), where it used to run it again. And a crash between etcd's move to a new file, once in 64 MB, and the next look counts as a reboot.

A tester (a model) then found a third, five times: it froze a new etcd before that had opened the log, and restored the files after the keeper had judged them. Twice all three coordinators lost the write.
Waiting for the keeper's next look is too slow, since a round can wait for a silent peer. A lease would hold back etcd's open, but can't say who opens. So a thread watches the file until its first change, which etcd makes
just after reading it, and kills etcd if that leaves less than was judged. It is a race that the thread wins by etcd's whole start, and no proof: it is lost if only the keeper is paused.

A receipt lets two stopped coordinators resume without a third on which `recover` has just run, and their work would undo that recovery. So with one silent and none running, a start waits 1 s.
With 3 s, as a recovery itself waits, two of three served only after 8.1 s, too near the promised 10.

**It misses** a virtual machine that is restored with its memory, and a replaced machine that gets its name back with no reboot after its successor has run on a copy of its disk. Marks catch both if the peer that answers was there.
The unit is tested by doing what systemd does, not under systemd.

## The fourth voter

| Question | Choice |
| --- | --- |
| Do coordinators read from it? | No. Two of their three members meet every majority of four, so reads cost what they did. |
| How does a running cluster learn of it? | From the voter. Editing three files and restarting each machine isn't one command. Keepers adopt it only once they have reached it, so a wrong host changes nothing. |
| The authority allows only the coordinators' hosts | `add-voter` signs a wider one with the same key, which only etcd trusts. Each etcd restarts once for that, in turn. After a change of keys it no longer matches, and is ignored. |

The price is that any two of four stop the cluster, and that an old disk needs all three others to catch up. Hence `--no-voter`.

**Two lost disks** of four also stop it until `recover`, so the promise to heal excepts half the disks, where it excepted most. For three and five that is the same.
I tried to do better (`alternatives/unattended-rebuild.patch`). Every majority of four has one of the two survivors, so the longer of their logs has all that was acknowledged, and its keeper began a recovery by itself.
The model confirmed the choice of survivor in 50,000 histories, and real processes healed in 18 s. But the model has no recoveries, and a keeper can't tell a lost disk from one that isn't mounted.
A tester (a model) broke it at the first try in three ways, with two disks that came back whole: the cut-off survivor accepted revoked tokens, acknowledged revocations were lost, and the cluster hung. So it was taken out before the release. Only an operator can know that a disk is gone.

The same tester found a part of that behind a needless `recover`, on a machine that was then cut off while the others worked on. As the cut healed, they read from its etcd for a second, since a member's word that it votes alone was enough.
In one of nine trials, removing a newer user then found nobody, and answered 200. A coordinator now takes that word only from its own member.

**Left.** A rollback while another disk is being replaced is two bad disks, and may lose a write, as before. Among five, by reasoning only: a candidate that is paused for all of another's reboot could still count that one's forgotten vote.

## A reboot beside a silent voter

**Problem.** With one of four paused or cut off, another that rebooted could take minutes to vote. An exchange waits 0.7 s for the silent one, and each running peer calls once a second with its next mark.
So by the end of the exchange the peer's own answer was below its known mark, like that of an old disk, and didn't vouch. Two peers whose calls are 0.3 to 0.7 s apart spoil every exchange, until they drift.
The model missed it, since its exchange is one step. The cluster tests missed it, since a killed machine refuses at once.

| Option (all by reasoning, but the last) | Verdict |
| --- | --- |
| Wait less, or not for one that was silent before | Only narrows the race, and a slow witness's objection could go unheard. |
| Compare with the marks from before the exchange | Ignores a witness that exposes an old disk during it. |
| Take the peer's entry of `heard_`, my first plan | Answers are read in the order of their addresses, so one that follows the silent peer overwrites the later call there. |
| **Replace an answer by a call during that exchange, from the same process and history, with a higher mark of its own** | Chosen. |

**Why it is safe.** A call and an answer carry the same state. A process draws a new id whenever it loads a disk, and within one history its mark only rises. So such a call was made after the answer,
and is what the peer would have answered had the request been slower. The rules are unchanged, and see nothing that they couldn't have seen before. A rolled-back disk has another process, and one that calls but doesn't answer still doesn't count.
`witness_test.cpp` has each case. The model can't check this argument, only the rules. A mark that a third voter passes on before its owner calls still costs one exchange.

`measure_launch.py silent 10 SEED`, with seeds 1 to 3, pauses one and reboots another under writes. Several ran at once on four cores, and most of those before the change ran beside builds and tests.

| | To vote: median, worst | Over 10 s, of 30 | Confirmed writes lost |
| --- | --- | --- | --- |
| Before | 5.9 s, 186 s | 10 | 0 of 2,383 |
| After | 3.4 s, 5.0 s | 0 | 0 of 2,358 |

In the worst trial, the keeper's reason was that of `is_informed`, with three of four answering. After the change, an old disk beside a paused voter stayed out in six trials of six,
and `majorities 4 200 1` lost none of 9,798 writes in 12 rollbacks. No link was cut in these trials.

## A recovery that is cut off

A recovered coordinator that no majority had joined answered 401 to users whom the others had added, and a client that is denied tries no other coordinator. It now answers 503 to such a token for as long as it takes no change.
That only turns one refusal into another. A 401 can still slip out if the recovery is given up between the read and that question.

Reading that code showed worse. A recovery stopped objecting to changes as soon as it **heard a call** from members that outrank it, but its keeper ends its etcd only on an **answer**.
With its outgoing ports closed, it answered 200 to the removal of a user whom only the majority knew. It now objects until its etcd has ended.

My first try at that test left etcd's peer port open. The recovered etcd then told the others' that they were expelled, and they waited for it to stop. That is a known issue:
ending an etcd on a call alone changes who may vote, which I didn't risk just before a release.

## On real processes

`measure_launch.py majorities VOTERS 200 SEED` writes without pause. One member lags, one's disk may go back by under half a second, all end, and a current one returns late.
Three crash, and four lose their receipts too. They shared four busy cores, and no real power was cut.

| Voters | Rollbacks | Confirmed writes lost | `health` without the late one, where no disk went back: median, worst |
| --- | --- | --- | --- |
| 3, with the wait of 3 s | 10 | 0 of 3,214 | 8.1 s, 8.4 s, of 5 |
| 4, with the wait of 3 s | 10 | 0 of 4,266 | 4.5 s, 5.0 s, of 6 |
| 3, as built | 9 | 0 of 2,022 | 3.2 s, 5.1 s, of 7 |
| 4, as built, beside more load | 10 | 0 of 4,560 | 5.4 s, 5.7 s, of 7 |

Its `disks`, changed to four voters, ran 25 empty disks, 12 old ones and 168 kills, and lost none of 1,983 writes.
A storage node that was added to a cluster with 140 MB of records voted after 12 s.
