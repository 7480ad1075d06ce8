# One rule for storing quick checkpoints

## The problem

Six functions could send a quick checkpoint to the store: `secure`, `preserve`, `evacuate`, `insist`, `hold_room` and
`store_if_weakened`. Each had been added for one fault, with its own timer and count of tries. Scripts on clusters of
network namespaces found four bugs between them.

| Case | Before | Cause | Now, in one run of each |
| --- | --- | --- | --- |
| All workers get SIGTERM, and a write takes 30 s | The run restarted from 0 | Each new checkpoint started one more write, so none ended | It goes on from the checkpoint that they held |
| A run with more state than the store holds is set aside | Neither user's run ever started | It left its workers before the write, and its copies then kept the memory | Both runs end in 15 s |
| Such a run is cancelled | The next run waited for 7 days | The wait had no bound | It starts after 30 s |
| A holder is cut from the store at a cancel | The next run waited as long as the cut | Only the last checkpoint was tried, which has no partners | The one before is stored, and the next run has ended after 6 s |
| Holders are cut off at a restart | The run stood as long as the cut | The survivors kept pieces that nobody could complete | It restarts at once |
| A neighbour has the partners' room for a moment | No checkpoint for 46 s | The interval was set once, for a durable one | 8 s at risk |

## The rule

A quick checkpoint must be durable while its run is parked, while it is weakened, and while someone waits for it. The first
two are read from the state on each tick. A waiter keeps only the time at which it began, and asks again on each tick, so
nothing has to be undone when it goes away.

All causes share one *round*: the latest checkpoints, by each holder in turn, and else those before them. There is one round
at a time, and one timer between rounds.

## Decisions

Only the chosen option of each row was built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Do unstored copies keep their room? | No. A run books the room, and then waits for the copies, within its bound. The queue knows nothing of the store. | Holding the room needed two more states of a copy, a clock for each run on each worker, and a kind of waiting in the queue. It let runs that fit beside the copies pass after 10 s. Now they wait behind the booked run, which starts within 30 s. |
| How long? | 30 s while the store fails, which outlasts a restart of a storage node. 10 minutes while a write is under way. | One bound. At 30 s a sound store would lose a large run's hours of work to the next in the queue. At 10 minutes a hopeless checkpoint would idle the workers. |
| How is a run kept from leaving unsaved? | Its attempt is paused until the checkpoint is safe, and goes on if it can't be. This also removed a phase of `Run`. | Asking the store for its room is only a prediction. Computing on during the write breaks the promise that a move redoes no iteration. A trial write before the real one doubles the wait. |
| What does the pause cost? | The other run starts after the write, even if it would have fitted beside the copies. | |
| Who retries a piece? | Its next holder, within the same transfer. A worker ends a write once a later try of that copy begins, or the copy is dropped. | Starting the whole transfer again, as before, left the sound holders writing twice at once. |
| How often is a hopeless write tried? | After 20 times as long as it took, unless someone waits. | Every 32 s, it kept filling the disks. |
| Who pays for a durable checkpoint that was earned as a quick one? | The account for promotions. | The loop's own account put off the next quick one by minutes. |

## What an independent attempt to break it found

| Fault | Cause | Cure |
| --- | --- | --- |
| A run failed at its time limit without computing, while it was being set aside | The pause counted as execution | An attempt's clock stands still in a pause, on its workers too |
| A delete hung on a slow store | Each try ended the write, and the next tick derived it again | The delete forgets the checkpoints. A derived action stops only if the state changes. |
| A stop of the whole cluster lost a checkpoint unlisted | The scheduler left before the holders | The next attempt lists any that it finds gone |
| 71 s were at risk behind one slow write | A loop takes no checkpoint while its last is open | After 3 s, partners take it too if they have room |
| Three runs wrote at once in an orderly stop, and none finished | Rounds went one at a time only within a run | For a leaver, runs that share a machine take turns. One of the three was then saved, where two might have fitted. |
| A pause was called off while its own write went well | Probably the failure of an older checkpoint's write | It lasts while its own is under way |
| On an overloaded machine, no checkpoint came for 38 s | Probably a link that was timed in a busy moment | That estimate puts the first quick one off for 13 s at most. On a link that is truly slow, a short run may pay over 5% for it. |

## A wrong guess

A restart seemed able to keep its own copy in the room that its plan has for the next checkpoint, so that it would never give
that up. But a plan uses the same room for loading the state.

## Still open

`fit_windows` fits a plan to the workers' memory without the partners' copies. A run that nearly fills its workers therefore
takes only durable checkpoints, where narrower windows might have left room for quick ones.

## The store fails just before the scheduler

The fault campaign once failed on `a7bc94d1`: a run went back behind quick checkpoints that its status had listed, by about 0.2 s of work. Its answer was right. The fault kills the coordinators in turn, so the store went 70 ms before the scheduler.
A quick checkpoint counts even if the store can't record it, and freed those before it. The next scheduler then read of copies that were gone, and knew nothing of those that were there. Release 0.3.0 had the same code.

| Option | Verdict |
| --- | --- |
| Count none while the store is down | Only reasoned about. A worker's crash would then cost all the work since the outage began. |
| Rebuild the record from the workers' copies | Only reasoned about. It would keep the most, but the values logged before such a checkpoint aren't stored either. |
| **Keep the last recorded one beside the latest** | Chosen. It takes one more checkpoint's memory during an outage, so at first it was kept only where the next would still fit, which was [a bug](bugs/unrecorded_checkpoint_frees_the_recorded_one.md). |

A reviewer broke my first version with two outages: a checkpoint that was recorded between them still counted as unrecorded, and was freed. It also counted on the kept one's room for the next.
