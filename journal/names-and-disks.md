# Telling a replaced machine from an old disk

Two machines of one name [expelled each other](bugs/replaced_coordinator_boots_again.md) from etcd, and deposed each other as the scheduler. A review proposed one label for each disk, of cluster, generation and disk id.
It would refuse a replaced disk's id for ever, and replace histories and their ages by the generation. Only a lone coordinator [got such a label](bugs/recover_fails_in_read_only_folder.md). Among several, both halves lost.

## Who may take a name's place

| Option | Verdict |
| --- | --- |
| Refuse a replaced disk's id for ever | Only reasoned about. A machine that once booted with an empty disk, and then gets its old one back, would stay out until an operator came. We promise that it catches up. And a successor with a copy of the disk has the same id. |
| Ask at boot whether another machine answers to the name | That was 0.3.0. It misses a successor that is down, and a machine that resolves its own name to itself. |
| **Ask the others whom the name leads to** | Chosen. It stores nothing. |

The disk was the wrong thing to identify: a replaced machine's looks exactly like one that was rolled back. So each keeper draws an id for its process, and tells which process answered its last call to each name.
A machine expels its name's member only if more peers reach it than reach another (`bears_its_name`). With a disk that is old or empty, and peers that run, it needs the same to stand for election or to admit stores.
A current disk needs nobody's word, so a cut in one direction stops nothing. A lone coordinator has no peers, so every coordinator also waits at boot until its name leads to itself.

It costs an old or empty disk up to one more tick, about a second, before it joins. `test_launch_successors.py` replaces a machine in three ways, none of them a cut under a running machine.
A lone one keeps calling its name, and stops once another machine answers. One that resolves its name to itself has nobody to tell it, so [its clients and workers leave it](bugs/replaced_lone_coordinator_swallows_results.md).

## Generations in place of ages

Two cases have the same disks: one on which `recover` has run, and two whose marks are further on.

- A backup is restored, and the others' disks are left in place. The recovery must win.
- `recover` ran on a machine that then stayed away, and the others worked on. The recovery must yield.

Only the order of the command and the work tells them apart, and no counter on a disk that was away records that. I built both answers that a rule without ages can give
([the patch](alternatives/recovery-without-ages.patch), with `false` or `true`), and ran the two tests once with each.

| `worked_since_command` | The abandoned recovery | The restore |
| --- | --- | --- |
| Never | Erases an acknowledged write | Holds |
| Always | Holds | Is silently undone |
| By ages, [up to 0.4.1](recovery-without-clocks.md) | Holds | Holds |

The review's design escapes that by making `recover` wait for a majority of machines. But every release's steps, and so operators' scripts, start the others only once the recovered coordinator answers, and would hang.
A generation could still replace the set of ancestors. That saves some 15 lines, but two recoveries from one backup get the same number, and a disk that missed a restore a higher one. So histories stay.

What did go is the second ranking, by marks drawn from the date, which only release 0.2.0 read. While reading it I found a loss: a disk that went back to between `recover` and its next start
repeated the recovery, and erased all later work unless the others were serving just then. A disk that hears another member of its own recovery now counts as old.

## A successor that is killed as it joins

An early test killed it then, failed, and was made to wait for the join instead. With that kill back, the replaced machine was elected scheduler in one of two runs, for 12 s. Nothing was lost.
Its successor had expelled it from etcd, but no witness had heard a new mark, so its disk looked current. A machine that its name doesn't lead to now stands, and takes changes, only while its own etcd has served, which an expelled member's can't.
