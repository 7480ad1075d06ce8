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

## Left: a leader's snapshot

Majorities that share two voters don't stop a leader from using its term twice. Reverted, it still leads, unless the others have elected another meanwhile. It can answer from its shorter log, and give a new entry an old one's index and term, which a follower then confirms without having it.
The model shows that with four voters in 11 states.

By reasoning, a user sees it only in a narrow case. A second member confirms each read and write, so one must have lagged since before the snapshot. The others must have failed to elect for the whole of the revert.
And the keeper ends that etcd as soon as it hears of a later mark, which takes about a second if the snapshot is older than that.

| Option (by reasoning) | Why not |
| --- | --- |
| Confirm each read and write by a majority of all voters | It would close this. But every request would wait for a further member, and the coordinators' processes would have to learn of a voter that is added. Not built. |
| Let leaderless members raise their term, without pre-votes | It relies on the revert being slow, and every healed cut would depose the leader. |
