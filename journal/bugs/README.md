# Bugs

Each file has one bug, or several of one cause: who found it, how it showed, its cause, the fix and the test. Names such as `result_dict_is_reordered` are those of the testers' scripts, which aren't part of the project. The testers were models.

## Open

[The README](../../README.md#known-issues) describes these. A name in bold has a test in `tests/known_issues/` or `tests/frameworks/` that is expected to fail, mostly of that name. The others have none of their own.

| Kind | Scripts, or the case |
| --- | --- |
| Lost data | **A snapshot of a running etcd** ([design](../trustees.md); the test is in `tests/voters`), **fast_clock_lets_abandoned_recovery_erase_work** (mended in part), **a lone coordinator's rollback**, one that resolves its own name, **a mount that no machine has**, and [rot within an hour of an object's use](rotten_object_still_confirms_an_upload.md) |
| Privacy | **A worker with the nodes' account in a site's folder**. That seals never expire was [only argued to be sound](workers_reach_others_objects.md). |
| Lost work | **One worker machine**, **checkpoints after a stop's signal**, iterations of over 3 s at Ctrl-C, and a coordinator that is killed while another stops |
| Wrong values | **Tables with another's bytes**, **code that detects the export**, **a PyTorch list at one exact length**, a user's own `ExportedProgram`, **histograms' edges**, and reads from S3 without `https` |
| Coordinators | **third_does_not_vouch_after_a_backup**, **short_rollback_stops_all_collection** (its fix was undone), and a first `recover` after a clock's correction |
| PyTorch | **Other threads during an export**, **a cache that an eager call fills** |
| TensorFlow | [A needless failure](tensorflow_repeated_sigmoid.md) where a longer expression is spelled twice (probably a regression) |
| Hung storage | **hung_folder_stops_all_users_files**, hung_folder_keeps_an_ended_runs_memory, s3_outage_stalls_users_of_folders, s3_outage_stalls_other_users_runs, s3_outage_sidelines_healthy_machines, abandoned_submissions_block_all_users_files; **one_hung_mount_hangs_the_run**, hung_mount_on_one_worker_hangs_runs; **silent_s3_node_blocks_outputs**, silent_bucket_stalls_every_write; **paused_machine_stalls_publishing**, slow_machine_holds_up_others_inputs |
| The site's store | **unreadable_object_uses_up_attempts**, site_outage_holds_unrelated_run, **throttled_bucket_is_called_lost** (a regression), **outage_turns_a_search_into_a_loss**, **a finished run that waits past its time limit** |
| Memory and connections | **reading_one_value_exhausts_a_workers_machine**, copy_within_quota_exhausts_coordinator, readers_of_a_large_log_exhaust_coordinator, one_users_downloads_lock_out_everyone; **team_passes_its_memory_bound**, idle_team_keeps_its_memory, large_chunks_pass_memory_bound, strided_slice_reads_everything |
| Restarts, drains and moves | **paused_head_hangs_its_run**, **grown_cluster_moves_run_for_ever**, **drain_never_frees_a_worker_from_a_map**, stuck_maps_are_never_set_aside, **second_drain_never_ends** (its test hasn't yet shown it), **drain_fails_or_strands_a_teams_run**, teams_run_fails_while_its_machine_reboots, **run_of_all_machines_stays_on_a_grey_one**, **team_links_for_long_after_a_crash**, **short_cut_of_scheduler_costs_an_attempt** |
| Quotas and keys | **streamed_upload_ignores_quota**, waiting_saved_values_pass_the_quota, **equal_copy_is_refused_for_quota**, repeated_key_refused_for_its_own_output, **held_upload_cannot_be_extended**, **key_retry_refused_once_inputs_are_collected**, **sweep_with_files_submits_before_checking**, long_sweep_submits_before_checking_outputs, **long_streamed_upload_loses_its_start**, **limits_set_ahead_are_dropped** |
| The queue | **one_small_run_forfeits_its_users_share**, set_aside_run_blocks_its_users_quick_test |
| Files | **Publishing after a run's end**, **user_cannot_read_her_output**, **restored_run_fails_on_its_own_output**, **short_zarr_with_long_chunks_is_called_damaged**, slow_slice_fails_as_unavailable |
| The library | **amg_keeps_cg_from_converging**, **amg_update_refuses_its_own_pattern**, **map_runs_unused_results**, **timeout_comes_three_seconds_late** |

The README also has the older rows that break a promise. No tester has yet tried the fixes that followed [the testers' finds in the first fixes](#fixes-bring-bugs). Nothing ran on NFS, and the simulator still has no files.

## What the fixes cost the main job

`python -m bench.submit` on an otherwise idle virtual machine of 32 cores, by turns, three times each after one warm-up. Each figure is the median of three turns' medians, with their range, in seconds.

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

After 0.4.0 it was the same. Six testers found 42 bugs in and around the first fixes, and about half were regressions.
