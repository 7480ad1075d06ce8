# A scheduler that is elected and useless

## The problem

The election asks only whether a coordinator can write to etcd. One that was cut from all workers kept its place for all
320 s of a cut, and `health` said ok. From where it stands, that cut looks just like the workers being gone.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Resign after some time with no workers | An empty cluster changes its scheduler for ever, and a cut from most workers goes unseen. |
| The same, with a back-off kept in etcd | The back-off that stops flapping also delays the next real recovery past 10 s. |
| Workers keep a connection to every coordinator | Three times the connections and heartbeats, for a rare fault. |
| **Count the calls that workers already make** | |

A worker that has heard nothing for 1.5 s calls every coordinator five times a second. Those that aren't elected used to hang
up at once. Now they read the greeting first, and tell the scheduler. If one of them hears more such workers than the
scheduler serves, it is certain to do better. So the count rises with each handover, and fixed cuts can't cause a cycle. The
store is compared first, in the same way. Workers that are gone call nobody.

The handover is one fenced write of the successor's name, since a candidate already succeeds its own name at once. If the
successor has just died, the usual 3 s of silence replace it.

`health` stays 200 while storage nodes are down for everyone, and gives a warning. Making it 503 would have broken the steps
for a restore, which wait for it with one machine up.

## Repair

The watch on the storage nodes also says when one returns, which starts a pass at once in place of up to 5 minutes later.

`await-repair` was wrong in three ways. A pass with lost chunks counted as a success. A node remembered a success until it
restarted, however much was lost since. And a pass goes by file names, so a chunk whose copies are all damaged looked sound. The
command now has the nodes hash their copies, makes them forget earlier passes, and gets the loss in words. Hashing stops after a
minute, since a large store would hold up a rolling restart for hours; the command then says how far it got.

A wrong guess: the first test damaged all copies of a result that it had just read, and expected a loss. A node still had the
good bytes in memory, and repair put them back.

## The rule of 0.2.0, and its times

A worker without a scheduler keeps calling every coordinator, and each tells the scheduler whom it hears and which storage
nodes answer it. The scheduler hands over to one that, for 2 s, can write to the store when it can't, or hears more
such workers than it has itself. Workers or storage nodes that are gone for everyone cause no handover.

`tests/faults/recovery.py --main-job` injected each of the scheduler's faults three times, on release 0.2.0, with 16 worker machines and three
coordinators as network namespaces of one idle machine. The run kept its attempt in all 21. Each figure is a range, in seconds.

| The scheduler | A new one shows the run iterating |
| --- | --- |
| Crashes or pauses | 3.5 to 4.1 |
| Is cut from everyone, or from the other coordinators | 3.7 to 6.0 |
| Is cut from all or most workers | 5.2 to 5.9 |
| Is cut from the store | 6.0 to 6.1 |
