# A recovery trusts no clock

**Problem.** An abandoned `recover` and a restored backup [leave the same disks](names-and-disks.md#generations-in-place-of-ages): one with the command, and others with work that it never heard of. The first must yield, and the second should win.
Up to 0.4.1 three measures of time told them apart. Each release added one, and each time a wrong clock was found that passed them all, so that confirmed changes ended up in `etcd/differed`.

| Option | The abandoned command | A restore beside the others' later records |
| --- | --- | --- |
| Ages, dates and uptimes, as in 0.4.1 | Wins with a fast clock, a cut and a boot | Wins |
| Also yield to unheard work of a sound disk in the parent history | Still wins, by the clock, against a damaged disk, another recovery's history, or a later command on a newer disk | Takes a second command |
| **Yield to all unheard work, and delete the three measures** | Yields | Takes a second command |
| Win if the others last worked while they still heard this machine | Only reasoned about. Wins if the commanded disk was put aside and came back | Wins or not, by the order in which machines were stopped |
| Both sides wait for the operator | Only reasoned about. One old disk stops a sound majority | Takes a second command |

Yielding loses nothing: the recovered records stay in `etcd/differed`, and `health` says so. The manual's restore empties the other coordinators' records, so it still takes one command.

**What counts as heard.** The marks on the recovered disk, plus two ticks. What a voter told the command itself, unless it served. And what a tentative recovery heard from its rivals before the command was repeated.
The last two are kept by name *and history*. By name alone, a mark that was given up in one history would cover later work in another, whose marks began from a backup's.

**Where clocks remain.** None of these can make a recovery win against unheard work.

- Two tentative recoveries whose disks knew the same are ordered by date, unless one log has a change that the other lacks. Either choice has all the records.
- A member that runs and has just worked makes a recovery yield, whatever its marks. That is an age on one clock, and only a further reason to yield.
- Of two settled histories that know nothing of each other, the one that worked last stops the other's majority from starting. That is only a further reason to wait: [a bare majority waits anyway](bugs/rollback_across_a_restore_trusts_a_clock.md).

**The two ticks.** Machines that stop together haven't saved each other's last marks, so those count as heard. For changes in those seconds, [the logs are compared](bugs/recovery_outranks_the_last_seconds.md).

**Wrong guess.** I had rejected this rule because the machine that is stopped first can't then be recovered from while the others are whole. But whole others need no recovery. One test relied on it, a restore that leaves the others' records in place, and it now insists.

## A second reader's check

A model that wrote none of this ran recoveries of 3, 3+1, 5 and 5+1 voters, from a coordinator and from the extra voter, with and without insisting, and beside 0.4.1.
It found [harmful failures of the command](bugs/failed_recover_condemns_its_disk.md), and [a needless yielding](bugs/recovery_yields_to_a_fresh_member.md).

**Beside 0.4.1.** This build finishes a recovery that 0.4.1 commanded. But a coordinator of 0.4.1 reads the missing date as 0, and so counts even idle ticks as later work. The recovery can then wait until that one is upgraded.
Giving it the date would end the wait, but let it give up unheard work by its clock, so the wait stays.

| Changed test | Verdict |
| --- | --- |
| `test_a_backup_can_be_restored_twice[3-True]` | Its assertions on the data are the same, and it now also checks the yielding and the way back. It no longer shows that one command beats intact later records, a promise that was given up. |
| The fast clock's | As strict: its work is earlier by every clock and uptime, which is the hardest case of the old one, and it asks all three machines. It fails with 0.4.1. |
| Those that gained `store.accept` | They keep every assertion, and add refusals. |
| `History`'s | The still clock's two outcomes are covered at every age, but for the win over earlier unheard work, which was given up. The uptimes' test went with its code. `NobodyWaitsForARecovery` only sets the mark that its date stood for. |

The new tests of `History`, `Stores` and `EtcdLog` each failed with their rule taken out. The tests of `test_launch_recovery.py` also passed under etcd 3.5.30.

## A third reader's check

Another model read the second reader's own changes, and ran `voters_test`.

- **A way out that led to another wait.** Beside an unrelated history, `health` advised restarting that coordinator without its `data/etcd`. But two of three that have stopped also wait beside an empty disk, as do three of five beside two. It now names the disk to recover from in either case, and `History.ABareMajority` checks both.
- The allowances for a fresh member widened the last seconds from two ticks to four. The logs now cover those.
- A disk that hadn't yet saved that its recovery was settled [could lose the first change](bugs/settled_recovery_was_on_one_disk.md). A fourth reader reproduced that, and [two ways to pass for having an entry](bugs/recovery_trusts_equal_terms.md).

| Changed test | Verdict |
| --- | --- |
| `History.ADiskThatMissedARestoreCondemnsNobody` | As strict about condemning, and about the disk that missed the restore. **Weaker** about starting: two of three no longer start cold beside it. That promise was given up on purpose, since a rollback leaves the same disks, and `History.ABareMajority` asserts the wait. |
| `test_a_run_that_waits_to_publish_says_why` | As strict: the same refusals of the outputs' completions, assertions and limits. Without the skip it never got as far as publishing. |
| `test_an_upgraded_cluster_without_the_word` | As strict: the same four outputs and assertions, and each is submitted by the cluster's own release. It no longer submits from this release's client to a cluster of 0.4.1, which refuses that. |
