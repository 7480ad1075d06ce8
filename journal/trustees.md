# A peer vouches, and no machine for itself

**Problem.** [Receipts](majorities.md#the-receipt) let two of three go on after a restart. They lay in memory, which [a snapshot takes back too](bugs/reverted_machine_loses_confirmed_changes.md). Anything else on the machine would go the same way.

| Option | Verdict |
| --- | --- |
| Tie the receipt to the hypervisor's generation id | Not every one has it. By reasoning only. |
| No vouching at all | Built first, and safe. But with one away, an orderly restart, etcd's own crash or a defragmentation stopped the cluster. |
| Tell both peers where the log ended | The model loses a write within 10,000 states: each vouches once. |
| Tell one, and let marks void it | It loses one if the trustee misses the start's mark. |
| **Tell one running peer, which vouches for the first process that it hears** | Chosen. |
| Vouch after a crash too, by the last call | The last second is unheard, and may hold a write that only the absent one shares. By reasoning only. |

Of three, no etcd starts without the answer of its trustee, but for a recovery. So the trustee's word lapses once that machine has been silent for 10 s.
The keeper says farewell only if the kernel shows the log to be as etcd left it, as for receipts. The clerk is gone.

**Two mistakes of mine.**

- I let a disk that noted an orderly stop resume beside an empty one, since its peers hear of every start. That was safe until trustees came: the model then emptied the trustee, and lost a write in 3,619 states. The note is gone.
- A trustee kept its word across the end of its own etcd. Its log was then overwritten, and it brought in a lagging peer ahead of the longest log. A cluster test lost a write by that. The model forgot farewells at that point and the code didn't, so the model has that design now too.

## Five and a forgotten vote

[majorities.md](majorities.md) feared that a paused candidate could count a vote that a rolled-back disk gives again. I wrote a fix, abstaining for one more term, and then found no loss without it, with up to three further reboots and two writes.
The disk either starts among the first three, and later ones learn the term, or waits for a commit that makes the candidate's log too short. So the fix was dropped. That is a bounded search, and no proof.

## Left: a snapshot of a running etcd

Such a machine doesn't start, so no rule of starting applies. Marks expose it within a second to any peer that heard it after the snapshot.
To a peer that was cut off since before it, with the third away, its messages are those of a machine that was merely paused. Refusing that would stop three coordinators whenever a cut heals while another is down.
Comparing monotonic clocks could tell most cases apart, but etcd votes before its keeper has called, so every isolated member would have to shut its gate. That wasn't built, and there was no hypervisor to try it on. With [an extra voter](extra-voter.md), every majority has another holder, and [a majority confirms each request](extra-voter.md#a-leaders-snapshot).
