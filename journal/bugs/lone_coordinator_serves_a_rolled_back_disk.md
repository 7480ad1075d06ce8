# A lone coordinator served from a disk that was rolled back

- **Found by** a model, while it mended [the lost end of a log](lone_log_loses_records_silently.md). There is no script.
- **Showed as** a healthy cluster without its latest runs and uploads, whose chunks it then collected.
- **Cause.** All that could tell was on that disk.
- **Fix.** Two witnesses elsewhere. `node.revision`, beside the configuration, copies each revision before it is answered from. And the coordinator counts a mark up in the roster, at each start and once a second, which each separate storage node keeps in its label.
  If either is ahead of the records, the coordinator answers 503 until the right disk is back, or `recover` has run.
- **Tests.** `test_the_only_coordinator_serves_nothing_from_a_disk_that_was_rolled_back`, `RevisionFloor.ItsCopyOutlastsARollbackOfItsOwnDiskOnly`.
- **Cost.** One write without a sync for each revision. For each separate node, a write to etcd and a synced one on the node, once a second.
- **Left.** The nodes miss a rollback of under a second, and one that is down objects only when it returns.
- **Test,** expected to fail: `test_lone_coordinator_serves_a_rolled_back_disk`, in `tests/known_issues/test_machines.py`. It rolls the folder back too.

## No fix exists if every copy goes back together

**Assumed.** One coordinator and no separate storage node. All that its machine can write goes back: `data`, the folder of `node.toml`, and memory, as when a virtual machine is restored and booted. Two promises hold:
(1) after a stop or a power cut of any length it serves again, with no operator and no other machine, and (2) it never serves without a change that it has confirmed.

**Argument.** In run A it stops at time T, with the disk D, and boots at time U. In run B the same D is copied at T, and it then starts, confirms a change, stops, gets D back, and boots at U.
From U on, the program has the same inputs in both: the bytes of D, the date U, a fresh boot, and no message until a client comes who needn't have seen the change. So it acts alike. By (1) it serves in A. So it serves in B, against (2).
A fix must therefore add an input that doesn't go back, or drop (1).

| Candidate | Why it is no fix |
| --- | --- |
| Inode numbers, `ctime`, birth times | They catch `cp`, and so the test, but are part of D for a snapshot of the volume. They also refuse the documented move of `data` to another disk. |
| A note in `/run` or shared memory | The boot in both runs clears it. |
| The time since the last write | It is U - T in both. Any limit breaks (1) for longer stops, and (2) for shorter rollbacks. |
| Refusing after an unclean stop | D may be of a clean stop, as in a backup. And it breaks (1) at each power cut. |
| Workers or clients remember a revision | They are another copy, and help only if one was told before the change was confirmed, and answers before it serves again. Waiting for them breaks (1); not waiting serves the old state first. |
| A TPM's counter, or a hypervisor's generation id | Not on every machine, and neither changes when only a volume is restored, unless the counter is raised for each change. That would take tens of milliseconds and wear it out. A virtual TPM is restored with its machine. |
| The site's store as a witness | A copy that doesn't go back, where there is one. The same holds already for `node.toml` on another disk and for a separate storage node. |
| An operator's word at each start | It drops (1): no unattended boot. |

The last four were only reasoned about. The remedy is a second place that doesn't go back, which the manual names.

**A second reader agrees,** a model that wrote none of this. The two runs give the program the same inputs, so no code tells them apart.
The argument covers only its assumption. A cluster with a site's store, or with workers that keep running, has a copy that doesn't go back and isn't asked. That could narrow the case, but not close it.
