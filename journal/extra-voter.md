# An extra voter by default

**Problem.** A machine that is reverted with its running etcd [can't be told from a paused one](trustees.md#left-a-snapshot-of-a-running-etcd). Only majorities that share two voters outlast that.
The fourth voter was optional, and five coordinators could have none, though they lose the write too.

| Voters | A follower is reverted, in every history of two elections and a write | `init` |
| --- | --- | --- |
| 3 | Loses it, within 29 states | Only with `--no-voter` |
| 4 | Safe in 670 states | The default of three coordinators |
| 5 | Loses it, within 504 states | Only with `--no-voter` |
| 6 | Safe in 26,118 states | The default of five |

Two and four coordinators stay refused: four voters are three coordinators and a voter. One stays allowed, and unprotected. With a voter it would stop whenever either of two machines does, and it has no keeper to judge its disk.

## Choices

| Question | Choice |
| --- | --- |
| Take a worker machine if there is no storage node? | No: a voter has a coordinator's rights. `init` refuses, and names both flags. |
| Where is a refusal noted? | `no_voter` in the coordinators' `node.toml`. Release 0.4.1 noted none, so its clusters get the warning until they have the voter or that key. The store would spare the edits, but needs a command and a route. |
| Is the warning one of the coordinators' troubles? | No. Those are quoted as causes when requests fail. |
| A sixth beside release 0.4.1 | That release would adopt it from any peer, and apply the rules of five. So a new sixth only asks, until all five have told that they allow six. |

## Three of six weren't enough

I first replaced 4 by the even number, and 2 by its half. A thousand random histories passed, and so did real processes. The search lost a write after 755,094 states:

1. The sixth's promotion is committed. D has the entry, but doesn't know that, and counts five.
2. A, B, C and the sixth confirm a write. A's disk goes back.
3. B, C and E answer A, and their logs all count six. So A starts, as one of an even number may.
4. D wins with A and E, which are three of five.

Among four, the two that agree either include the newcomer, whose `joined_at` rules that out, or are all the others. So the rule's 2 meant "all but one of the others", and was half only by chance.

| Option | Verdict |
| --- | --- |
| Always ask four of the five others | Safe by that argument, but after a reboot six would need five, and so outlast only one absence. |
| Pass `joined_at` on | Those that haven't heard it look like those that have none. By reasoning only. |
| Each keeper commits an entry after a change, and notes where | A further write and step. By reasoning only. |
| **Three suffice once a keeper has seen the same voters in all six logs** | Chosen. It comes with the calls that keepers make anyway. Until then, four must agree. |

With it, the same search ends safe after 5,155,900 states, and 20,000 random histories each of six, and of five that a sixth joins, lose nothing and heal. A search in which all six reboot was stopped after 7 minutes, without a verdict.
That history is now `Search.GoingByThreeOfSixWhileOneCountsFiveLosesAWrite`. The model reads the peers' logs for that note as they are, where a keeper gets a reading that may be a second old.

## A leader's snapshot

Majorities that share two voters don't stop a leader from using its term twice. Reverted, it still leads, unless the others have elected another meanwhile. It can answer from its shorter log, and give a new entry an old one's index and term, which a follower then confirms without having it.
The model shows that with four voters in 11 states.

**It is real.** No process could be copied, so `RevertedLeader` lets two copies of one disk win the same term under etcd 3.4.23, and pauses the first as the snapshot. With a follower that had lagged since then, the leader denied a confirmed record, and two of three coordinators agreed.
A new write then reached only those two, though the other two had confirmed its entry. The window ends when the keeper hears of a later mark, in about a second. The scheduler's own memory is no further hole: each of its writes depends on the revision of the one before.

| Option (by reasoning, but the last) | Verdict |
| --- | --- |
| Let leaderless members raise their term, without pre-votes | It relies on the revert being slow, and every healed cut would depose the leader. |
| Let the keeper judge each new connection between members | It would keep the copies equal too, but puts a proxy in the path of every entry. |
| Ask two members, but never the leader | No further request. But it needs the voter as well, and each client must know who led when. |
| **A majority of all voters confirms each read, and each write that depends on a record** | Chosen. |

A write is confirmed once three of four have applied it, and a read needs three equal answers. So the two share a member that wasn't reverted. Six are alike. A member that only has the entry in its log doesn't count, which is why writes need the majority too.
Writes with no condition and no read stay unconfirmed. Only keepers and recoveries make them, and a keeper's must succeed beside damaged members.

A voter that is added later is in no coordinator's configuration, so the process asks its keeper each second. It counts the voter only once its own log does, or three members would all have to answer while their etcds restart in turn.

**Cost.** Each request goes to one more member, at the same time. These are a small run's milliseconds from submission to result, in five rounds of 100, with the two builds by turns. All machines of both clusters shared four cores of a busy machine, so the further request competed with the others. Separate machines weren't measured.

| Voters | Medians before | After | 90th percentiles before | After |
| --- | --- | --- | --- | --- |
| 4 | 17.5 to 19.2 | 18.4 to 19.8 | 23 to 26 | 25 to 29 |
| 6 | 27.3 to 29.6 | 31.2 to 34.8 | 47 to 53 | 51 to 59 |

[That has since been won back](small-runs.md). One coordinator, and three without a voter, ask what they did. Five without one confirm a write by three, where it was two.
A coordinator's process must now reach three of four members, so with the voter away and another's record damaged, that record waits for the voter.

**Left.** The copies still come to differ. By the audit's rules, one that differs alone takes the others' records. But if the reverted machine catches up from the follower that it misled, two stand against two. Those records, or all writes if the revisions differ, then wait for `recover`, which must use one of the other two disks. That wasn't run.

## A second look at the changed tests

By one who didn't write them.

| Change | Verdict |
| --- | --- |
| `KnownIssue.AMachineThatGoesBack…` became two searches | As strict. The search of three finds that loss, and says so if it ever doesn't. The old history's exchange changed nothing, since no mark had moved. The same bounds lose with three and five, so the safety of four and six isn't empty. |
| `bare_majority` for `all_but_one` | The same for four: one draw, and the same set. |
| The exception to `heals` holds only "without a fourth or sixth voter" | A stronger promise, which no test showed for six. Now one of six crashes beside two empty disks, and they heal. |
| `FiveThatASixthJoinsLoseNothing` | Weaker than its like for four: a design that never starts would have passed. It now demands a start. |

Under a load of small runs, clusters of release 0.4.1 with three, four and five voters upgraded one machine at a time, and the odd ones then added their voter. No request failed, and `health` kept its status and exit code.
A sixth also joined through kills and pauses, in three trials, and the keys were changed beside an added voter.
