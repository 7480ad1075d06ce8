# Bugs

Each file has one bug, or several of one cause: who found it, how it showed, its cause, the fix and the test. Names such as `result_dict_is_reordered` are those of the testers' scripts, which aren't part of the project. The testers were models.

## Open

[The manual](../../docs/known-issues.md) describes these. A name in bold has a test in `tests/known_issues/` or `tests/frameworks/` that is expected to fail, mostly of that name. The others have none of their own.

| Kind | Scripts, or the case |
| --- | --- |
| Lost data | **[A snapshot of a running etcd](snapshot_of_a_running_coordinator.md)** where the extra voter was declined (the test is in `tests/voters`), **[a lone coordinator's rollback](lone_coordinator_serves_a_rolled_back_disk.md)**, **[a mount that nothing names](output_lands_under_a_mount_that_all_lack.md)**, and an S3 server that is replaced just after [its probe](../trusting-an-s3-server.md) |
| Privacy | That seals never expire was [only argued to be sound](workers_reach_others_objects.md). |
| Lost work | [Only recomputed](../recomputed-work.md): **one worker machine**, **[a worker's stop while the store and then the scheduler fail](stops_while_the_store_is_down.md)**, [a long iteration after quick ones](stop_gives_up_on_a_long_iteration.md), and [a killed Python](killed_python_leaves_its_dir_locked.md) |
| Wrong values | **[Tables with another's bytes](table_guess_wins_over_a_rival.md)**, **[PyTorch state outside Python, or in a library's settings](../rehearsing.md)**, and [equal damage in two answers from S3](s3_reads_without_tls_go_unchecked.md) with `unchecked_http` |
| Coordinators | **[third_does_not_vouch_after_a_backup](third_does_not_vouch_after_a_backup.md)** (no fix is possible), **two empty disks of five** without a sixth voter, **[logs that differ after a leader's snapshot](snapshot_of_a_running_coordinator.md)**, and [a script that leaves etcd behind](etcd_wrapper_never_restarts.md) |
| The scheduler | [A takeover that needs the only copy](takeover_waits_for_paused_machine.md) |
| PyTorch | **A stored fake tensor that other threads meet**, **a cache that an eager call fills**, **[a counter that times a logging function of your own](torch_counts_of_calls.md)**, and extra state that holds a string |
| Figures | [`planned_bytes`](figures_run_ahead_of_the_record.md) |
| Refusals | [An unused weight beside what looks like a cache](imports_miss_more_spellings.md), and a large NumPy array that each call of a PyTorch model changes |
| Memory | Several requests at a coordinator that is refused memory. The budget for reads leaves out files' metadata, runs that start meanwhile, and the store's traffic. |
| Links | **[two_machines_blame_the_sound_one](two_machines_blame_the_sound_one.md)** (its test is in `tests/faults`) and **a cut of two workers' ports on lossy links** |
| Drains and moves | **[A map whose rows all end late](finite_map_loses_all_its_work.md)** |
| Solvers | **[A huge null vector in a guess](a_huge_null_vector_in_a_guess.md)** |
| Restarts | **The work before the loop** is done again |
| The queue | [Long runs of a graph that was always short](long_runs_keep_no_slot.md) still share their first seconds |
| Lags | **[A machine that very short runs share](shared_machine_is_taken_for_slow.md)** (its test is in `tests/unit`) |
| Speed | Loops whose state is three to four times the caches. Forecasts on data with NaN, and two pipelines with sums, were once slower: [new programs of those kinds aren't](../weaves.md), but the first weren't kept. |
| Loading | [A block of very many large loops](../tiles.md#next) that are no pipelines is slow for a team to link |
| Quota | **[Chunks that nothing names](ways_past_the_quota.md)**, and **a run that logs quickly** |
| Files | **[A held call that lands after its run's end](late_attributes_take_the_path.md)**, and **half_made_store_stays_behind_a_balancer** |

It also has the older rows that break a promise. No tester has yet tried the fixes that followed [the latest finds in fixes](#fixes-bring-bugs), connections that move on lossy links, or those for several S3 nodes in the site's store. The latest fixes of the queue, mounts, a replaced lone coordinator, short logs, wrong clocks, long maps and upgrades with file outputs were read, or met in a campaign, but no tester aimed faults at them. [The release's checks](../release-0.4.1.md) say what was tried last. Nothing ran on NFS, and the simulator still has no files, and never restarts between plans with and without rounds. Most new tests of drains, memory and lanes weren't run without their fixes.

## What the fixes cost the main job

`python -m bench.submit` on an otherwise idle virtual machine of 32 cores, by turns, three times each after one warm-up. Each figure is the median of three turns' medians, with their range, in seconds.

| Graph | Release 0.4.0 | Release 0.4.1 (68226a0c) |
| --- | --- | --- |
| New | 0.283 (0.261 to 0.348) | 0.351 (0.285 to 0.355) |
| Set-up of a new one | 0.120 (0.112 to 0.138) | 0.123 (0.120 to 0.154) |
| Seen | 0.187 (0.179 to 0.208) | 0.202 (0.186 to 0.202) |
| The whole command | 4.9 (4.6 to 5.1) | 5.2 (4.9 to 5.4) |

The ranges overlap, but a new graph's median is 24% higher, and three turns can't tell that from noise. Both gave the same bits. An earlier comparison, at c7eb0dd3, had a crowded host: both builds took 1.4 to 4 s.

| Graph | Release 0.4.0 | With the fixes up to c24456aa |
| --- | --- | --- |
| New | 0.311 (0.297 to 0.328) | 0.314 (0.294 to 0.331) |
| Set-up of a new one | 0.122 (0.115 to 0.133) | 0.149 (0.131 to 0.151) |
| Seen | 0.189 (0.189 to 0.217) | 0.199 (0.197 to 0.216) |
| The whole command | 5.2 (5.0 to 5.3) | 5.2 (5.1 to 5.5) |

The ranges overlap, those of the set-up barely. Both gave the same bits.

| Graph | Release 0.4.0 | With the fixes up to 8e23bcfa |
| --- | --- | --- |
| New | 0.291 (0.279 to 0.299) | 0.300 (0.285 to 0.315) |
| Seen | 0.197 (0.193 to 0.198) | 0.198 (0.191 to 0.207) |
| The whole command | 4.9 (4.8 to 5.0) | 5.2 (5.1 to 5.4) |

The runs' ranges overlap, with the same bits. The whole command, which starts and stops a cluster, takes 5% longer; the cause wasn't sought.

| Graph | Release 0.4.0 | With the fixes up to a66a2c51 |
| --- | --- | --- |
| New | 0.279 (0.275 to 0.300) | 0.301 (0.273 to 0.319) |
| Seen | 0.193 (0.185 to 0.195) | 0.197 (0.182 to 0.218) |
| The whole command | 5.0 (4.8 to 5.2) | 5.0 (4.8 to 5.2) |

The ranges overlap, and both gave the same bits.

| Graph | Release 0.2.0 | With the fixes up to 2e62131 |
| --- | --- | --- |
| New | 0.613 (0.593 to 1.253) | 0.604 (0.540 to 0.654) |
| Seen | 0.390 (0.304 to 0.609) | 0.316 (0.282 to 0.367) |
| Set-up of a seen one | 0.018 (0.018 to 0.019) | 0.020 (0.019 to 0.021) |
| The whole command, with the cluster's start and stop | 8.2 (8.1 to 22.5) | 8.7 (8.6 to 8.8) |

The host was busy during one turn of 0.2.0, and all ranges overlap. A quieter comparison at bae7f2b gave 0.515 against 0.502 for a new graph, 0.268 against 0.275 for a seen one, and 7.2 against 8.0 for the whole command. A lone coordinator's [extra sync](lone_log_loses_records_silently.md) is a likely cause, but no fix was timed apart. Both gave the same bits. Other costs are in each bug's file, and few of them were measured.

## Fixes bring bugs

Each group of fixes was given to a tester who hadn't written it. Every one of them found something, and dozens of finds were regressions: most in the tracer, the importers and the table reader, where a new refusal or a new rule met a program that had been right.

After 0.4.0 it was the same. Six testers found 42 bugs in and around the first fixes, and about half were regressions. Three more found about 20 in the fixes of hangs and limits, most of them regressions. Five of those took slow storage for silent.

The last fixes were no different. Four testers found about 20 bugs, most of them regressions. One gave TensorFlow's logistic loss the wrong sign, and another ran a PyTorch model's set-up again, which changed the user's tensors. Both fixes were cut back.
