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

- Two tentative recoveries whose disks knew the same are ordered by date. Either choice has all the records.
- A member that runs and has just worked makes a recovery yield, whatever its marks. That is an age on one clock, and only a further reason to yield.
- Of two settled histories that know nothing of each other, the one that worked last stops the other's majority from starting. Without it that majority would always go on, so a wrong clock is no worse than no rule. It matters after a disk is rolled back across a recovery that another coordinator had missed.

**The two ticks.** Machines that stop together haven't saved each other's last marks, so those count as heard. A change in those seconds is given up like any that only the other disks held. If it came after the command, that is noticed only if the command heard a voter, or the others were started without that machine.
Comparing logs instead would be exact, but only the longest log could then be recovered in one command, and a stop leaves it to chance which that is.

**Wrong guess.** I had rejected this rule because the machine that is stopped first can't then be recovered from while the others are whole. But whole others need no recovery. One test relied on it, a restore that leaves the others' records in place, and it now insists.
