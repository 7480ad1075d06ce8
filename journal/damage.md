# Damaged and rolled-back disks, and etcd's releases

Figures are from one 32-core machine at a load average of 33 to 66, with real processes and etcd 3.4.23. A "kill" keeps
the page cache; no power was cut.

## Damage

**Problem.** One bit of a digest was flipped in one member's database. That member's coordinator became the scheduler, and
collected the real chunk from all three nodes. etcd checks its log and snapshots, but not its database.

| Option | Verdict |
| --- | --- |
| A checksum in each value, over its key too | Built. Alone it misses a record that vanishes, a wrong revision, and all records of 0.1.0. It is all that a lone coordinator has, and it tells which of two copies is the bad one. |
| Two members must give each answer | Built. It covers those cases, and needs no more members than a linearizable read does. |
| etcd's own corruption check | Only read. It raises an alarm that stops all members. |
| Compare etcd's `HashKV` between members | Begun, and dropped. In 3.4 it has the same path in the JSON gateway as `Hash`, and its result depends on the release and on compaction. |
| Each member compares its pages with the others', at one revision | Built, as the audit. It works through ordinary reads, and names the key. |
| Check each member only as it starts | Only reasoned about. etcd maps its file, so damage shows at once in a running member. |

At first I meant to confirm reads only. But each member judges a transaction's conditions by its own copy, so a damaged one
reports a write that the others never made: `damage_test.cpp` shows it. So conditional writes are read back.

That costs time. This is a trivial run, from submission to result, on three coordinators with TLS: the median of 150 runs,
and the middle of three interleaved tries. A lone coordinator pays nothing but the checksum.

| | Time | CPU of the coordinators' machines |
| --- | --- | --- |
| One member answers (`read_confirmed` asking one, and no `confirm`) | 36 ms | 59 ms |
| Writes read back from two members (the commit "Trust no one coordinator's disk") | 45 ms | 100 ms |
| From one other member, and from two only if that one disagrees (kept) | 43 ms | 89 ms |

The first row ranged from 21 to 37 ms as the load changed, and the second was up to 65% slower than it.

**The log.** etcd takes a zeroed sector in a record for a torn write, and drops everything from there on. That is a rollback
which the marks can't see. So the keeper notes a CRC of the log's whole records once a second. I rejected noting etcd's applied
index, since a leader may apply an entry before its own disk has it. My first test zeroed a short record, and etcd's CRC caught
that without my help.

**Seeded damage.** Five harms to six kinds of file, and ten flips within records, with the victim running, stopped alone, or
stopped with all: 120 rounds over three seeds, all healed. They found one fault: the warning about a damaged `standing.json`
copied its raw bytes into the log. Some harms land on free pages, and change nothing.

The fault suite found another: a flipped record took 64 s to be noticed. The audit rested for 30 times as long as it had taken,
and the first one had waited for etcd to start. It now rests by the number of records.

**Left.** A leader can send its damaged database to a lagging member before its audit has run. Checksums then stop both, and
`recover` on the third is the way on; records of 0.1.0 that were never rewritten lack that protection. A lone coordinator's log
isn't sealed. A lost list of chunks stops collection until its run or array is deleted or expires.

## Rollback

**Problem.** With a rolled back and b stale, the two waited 3 s for c, and then went on without a confirmed run.

To a and b, that is exactly a power cut after which c stays away. No rule can tell them apart, so they wait. The question was
how few other cases must wait with them.

| Rule for a start | Verdict |
| --- | --- |
| All must answer | With one machine lost, no other could ever be restarted. |
| Any running member may vouch | A paused or cut-off member is as stale as a stopped one. |
| Record which pair is active, and let a third back only with both's consent | Only reasoned about. After b and then c are lost, b's return wouldn't help, though nothing is in doubt. |
| A member vouches while no majority can have worked unheard | Built, and fooled twice. See below. |
| Only answers count: the others commit without it, or a sound disk of every majority answers | Chosen: `is_informed`. |

The fourth rule took a refused connection as proof that a coordinator was down, so that one lost machine and another's restart was no
doubt. A firewall that answers with resets fooled it, and a confirmed run was lost. Counting refusals only after the peer's connection
had ended in good order was fooled too, by a firewall that went up while the peer was stopped.

Dropping only the refusals would have left a race: a restart that fitted between two of the witness's questions went unseen, and with it a rollback
of the last second. But if every restart counts as a silence, a witness can vouch only when a majority without the restarted member answers,
and then that majority can simply be asked to commit. So the whole mechanism went, with its thread and its second connection.

The price is availability: with one of three coordinators away, another's restart now stops the cluster until the first is back, even with an empty
disk. Since that is now met more often, the reason travels with the standing, and appears in `health` and in clients' errors.

**The last second.** Marks miss a rollback shorter than their period. I was going to leave that as a caveat, but with the
keeper's hearing stopped to make the window certain, a restart of all lost the write in 3 tries of 8. Now the member with the
shortest log starts only once the others commit: 0 of 8. It used to give up after 30 s, in case their etcd hung. That was the same mistake
again, since a cut between those two looks alike. My first remedy had each keeper ask its own etcd's port, and tell the others if that
failed. An independent check lost a run with one firewall rule on that port. Now only an etcd that has exited with an error is passed over, and a hang is waited for.

**Members that differ.** When the third coordinator returned to the fooled pair, the audit did notice. But it called the only copy of the run
damage, and replaced it without a word in `health`. Records that pass their checksums and are outvoted may be either damage or another history, and after a
compaction nothing tells which. Waiting for an operator would end the healing of damage, and a contradicted log often just makes etcd panic. So in both cases the member still rejoins, but its data is kept apart and `health` warns.

## etcd's releases

Debian has 3.4.23, 3.5.16 and 3.5.30; conda-forge stops at 3.4.16. The tests of disks and damage passed under all three, and a
cluster in use moved from 3.4.23 to 3.5.16 one machine at a time. For 3.6.14 and 3.7.1 I only compared our flags and the
gateway's options with their source: one flag lost its prefix. The rule that 3.6 needs data from 3.5.26 comes from the changelog's
fixes to promoted and removed members, which our replacements make.

I considered converting automatically and keeping a copy. But going back to that copy is a rollback, so it takes a command. A package
can also replace the program under a running node, so each restart of etcd asks for its version again.

## How 0.2.0 recognises a rollback or damage

To recognise a rollback, each coordinator counts up a number on its disk about once a second, and the others remember
the highest that they have heard. A coordinator starts etcd only once it has asked those who would know. Only an answer counts:
silence, a refusal or a closed connection never shows that a coordinator is down. After a restart of several, those with the longest logs
start first, and the rest once those have written together.

Against damage, records carry checksums, and an answer from etcd counts only if two members give it. Each coordinator
also compares its records with the others' every 10 s, or every 2 s for each 1,000 records if that is longer. One that the majority
contradicts takes the majority's records and keeps its own in `etcd/differed`, and `health` warns until you delete that. To go back
to them, put that folder in place of `etcd/data`, and recover. If no majority
shows which copy is right, `health` names the record, and calls that need it fail. A cluster's only coordinator
can't repair itself: it names a damaged record, and collects nothing until you restore or recover. If its etcd's
log has lost its end, it answers 503 until you recover.

## etcd's known bugs

etcd's changelogs list these bugs in what recovery and replacement use. 3.5.26 and 3.6.6 have the fixes of all but the last, which `recover` avoids, and 3.4's
changelog has only the first.

| Fixed in | Bug | It touches |
| --- | --- | --- |
| 3.4.24, 3.5.7 | A learner that hasn't started can be promoted | Replacement |
| 3.5.20, 3.5.24, 3.5.26 | Promoted and removed members stay wrong in the list that 3.6 reads | Upgrading etcd after a replacement |
| 3.5.22, 3.6.1 | `--force-new-cluster` can leave other members | `recover` |
| 3.5.25, 3.6.6 | `--force-new-cluster` leaves a learner that is in a snapshot | `recover` during a replacement |
| 3.6.4 | A restart fails as it replays a promotion | Replacement |
| 3.5.36, 3.6.17, 3.7.4 | `--force-new-cluster` spoils a log that is behind its database | [`recover`, up to 0.4.1](bugs/recover_spoils_a_short_log.md) |

3.5.28 also mends [stale reads](assumptions.md#etcd), and has the fixes for [defragmenting](defragmenting.md). 3.6 and 3.7 are accepted, and were checked only against their source.
