# Changed tests, checked

A wrong test may give way only to one as strict. An independent reviewer (a model), who had written none of the changes, went through every line removed from `tests/` since release 0.2.0.
"Planted" means that the fault was put into the code or a record, and the test was seen to fail. A verdict that names no run is from reading. Everything ran on 3 cores of a busy machine.

## The fault suite

| What had given way | Verdict |
| --- | --- |
| `outlives_scheduler` | **It was nearly empty, and is tightened.** Any move in a record excused a lost attempt at any time. With the loss of every iterating attempt planted at seven faults of a real record, it reported none of the 35. It now reports all. A cancel or a time limit also excused its run for good, and now only up to the attempt that it stopped. |
| Adoption needs only `survived > restarted` | **Even that had gone,** for "one survived". It is back. |
| `gets_its_turn` | **It was too loose, and is tightened.** Each fault of the scheduler gave a waiting run 40 s more. It now stops the clock for its 10 s. **It was then loosened after a failure:** a run that was set aside also gets the time that it has executed, up to 60 s. That is exactly the scheduler's rule, which is now documented, and doctored records lie either side of each bound. So it is right, but not as strict. The system's part of that change was planted. |
| The stall rule | Stricter than in 0.2.0: a fault that spares the run and its scheduler gives no time. It is still one limit for each fault, which no system can better under faults that keep coming. |
| `keeps_progress` | Stricter. It catches a lost quick checkpoint, and one that no poll saw, where 0.2.0's checker passes both records. It knows groups. It excuses a checkpoint that counted between a failure and the next start. |
| `agreement` | Stricter. Planted: too few iterations after a restart, which 0.2.0's checker passes. That doctoring is now a test. |
| Five solvers, rows, 36 faults on one cluster, runs set aside, logs on the faulty disk, stores out of workers' sight | Restored. A real campaign restarted `all_solvers` 6 times and `row` 7 times. |
| The 1 s for a crash | Held on real processes. The main job's case is skipped under 32 cores. |
| `recovery.py`, `testbed.py` | As strict. Counts no longer start from 0, and a full store's health is a refusal. |
| "It never hangs" | It is back. "Plus the time to compile" is gone only up to the main job's size, and the rest is a known issue. |
| Failures that left the docs | Attempts lost after a cut are mended. **Late heartbeats under back-to-back checkpoints of 16 GiB haven't been measured again,** and are no known issue. Work at risk on a slow link [is one](risks_that_remain.md). |

**Were the first versions wrong?**

- `gets_its_turn`: yes. A run behind an older one of its user waits as documented, and the first version allowed no time for a change of scheduler.
- `outlives_scheduler`: no, by the promise's letter. A scheduler ends an attempt for a move before it records that, so its fault in between does stop a run, for up to 10 s. No work is lost.
  The check allows for that with one attempt at each fault, or as many as there were moves around it. **So one attempt that is wrongly lost at a fault still passes.**
  The faults of wrong clocks are exempt. They kill all three stores, and five attempts that needed one ended there.

**Both campaigns failed on those 3 cores,** also by the checker as it was. In the crowded one, a run that was set aside waited 34.5 s. The plain one had ten stalls of 5.5 to 31.6 s.
The seven that were looked into are of `all_solvers`, while a new scheduler read, compiled or adopted it. No record showed a wrong answer or a loss.

## Other bounds that had given way

| What | Verdict |
| --- | --- |
| Batches' memory, and multigrid's gathers | Bounded again, but [not in full](bounds_on_plans_gave_way.md): 0.344 for one worker where it was a third, and 256 KiB for one halo where it was 128. Neither is a promise. |
| The page's count after a resume | Stricter. It must equal the report's. |
| The six dropped mutants | Six are back, each caught by named unit tests and not by the simulator. [A second reviewer](#a-second-review) ran them. |
| The second excuse of the simulator's `rework` | Narrower, but it excuses a broken promise. See [the second review](#a-second-review). |
| Rows of loops in the bound on redone work | The exception is gone. See the next table for its test. |

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_a_row_whose_large_results_are_all_read_at_its_end_is_saved_too` | **It passed on 0.2.0,** both before and after its trips went from 10 to 50, since any one group satisfied it. The replacement asks for half of 80 loops: 0.2.0 skips 16 to 37, and the fix 68 to 74. |
| `test_recoveries_of_all_coordinators_become_one` | **Weaker,** since its starts were put in order. That is right for asking who goes ahead. `test_recoveries_that_start_together_become_one_whichever_goes_ahead` has the race again. |
| `test_lost_lists.py` | **It didn't ask for the cure,** and now does. That collection starts again is in `Janitors.CollectNothingWhileARootCantBeRead` (planted). |
| `RivalsForOneLimit…` | As strict. The test of 1,000 clients gave each its own limit, and this has the rivals again, though 200. Planted: no reservations. |
| The mutant `accept_overtaken_tries` | It now breaks two rules at once, so the simulator vouches for neither alone. Each was planted alone: four tests of `Requests` and six of `LateRequests` fail. |
| `AWorkerSitsOutIfItAloneCannotUseTheStore` | The rule changed, to the second failure, and the manual says so. It also asks more. Planted: no bench. |
| `ARunThatKeepsCrashingItsWorker…` | As strict. The count is still exact, and three tries alone are what is promised. |
| `test_a_case_that_only_the_cluster_finds_bad…` | As strict. Its trigger was the bug, and its assertions are the same. |
| `test_web.py`, `test_workloads_full.py` | Stricter: exact numbers, and no excuse for a restart. |
| The five tests of `store.made` | Weaker in form, as one empty disk at a time may now serve. `test_launch_stores.py` asks what matters, that no acknowledged upload is lost. |
| Classes in loops, and `test_leaves_are_named_by_their_paths` | As strict about answers. A loop now takes another closure's class if no member that differs is used. An input of another class is refused, with an upgrade step. |
| Threefry's published answers | The same vectors, on the operation itself, since `fold_in` now takes 32 bits as JAX does. |
| `Claimed.…LeavesAsMuchRoom…`, uploads' expiry, `ARestartDoesWithoutHolders…`, closed communicators, a timeout of 0, a scheduler's hung log, tables' spellings, `tensordot`, `History.*` | Each follows a changed rule, and asks as much of the new one. |
| `AnOutageOfTheStorePutsNobodyOut`, `IsNotGivenUpBecauseTheWholeStoreIsDown` | As strict. They look after the outage, since no attempt starts during one. Planted: blame during an outage fails both, and `AWorkerSitsOut…` too. |
| `test_groups_leave_a_pipeline_of_loops_full` | The same on 4 cores or more. On 2 or 3 it asks for 2 iterations in flight, not 3, and still catches its bug there (planted). |
| `Session.TriesAgainAfterAnUpload…` | As strict. Only the new probes of health go uncounted. |
| `ARestartWaitsForNoSlowTuning…` | Stricter. A run without checkpoints must restart in haste too. |
| `MappedBlob` | It went with its class. |

## Known issues whose tests were deleted

The deleted tests were run again, unchanged, on the mended code. All passed but these:

| Test | Verdict |
| --- | --- |
| A tolerance below a penalty's rounding | It asked for the impossible. Its successor shows that no neighbouring `x` meets it, and that the error names a cure that works. |
| A lone storage node starts empty | The test was wrong: its coordinator has a store too, so the node isn't alone. With its disk away the upload stayed whole, and was copied back. `test_the_only_store_waits_for_its_disk` has the true case. |
| A stopped `saved --out` | It fails on an emptied file, which the manual now describes. No series mixes two runs, but a stop can leave neither whole. |
| TensorFlow's raw `Round` of integers | It is refused. |
| Integer LIL quotients | It passes by a refusal, which the promise allows. |

Not run again: `slow_crasher_fails_its_neighbour` (25 minutes), `large_value_silences_its_worker` (12 GB), `minority_build_takes_over_during_upgrade` and `bcsr_padding`. Each has a successor.
`small_stencil_stalls_while_compiling` didn't get its 64 workers going on 3 cores, so it shows nothing either way.

**Most successors for cuts, slow links, time limits and workers' memory are unit tests.** They hold the mended rule, but `make test` no longer runs those cases on real processes.

## Scripts that asked for the wrong thing

| Script | Verdict |
| --- | --- |
| `many_saves_fail_run_for_good`, `killed_coordinator_blames_innocent_run`, `row_with_large_results_takes_no_checkpoint`, `cancel_makes_no_checkpoint`, `short_cut_costs_an_attempt`, `partition_is_found_pair_by_pair` | Mended: each one's test of the known issue passes. |
| `lone_log_loses_records_silently`, `table_is_trimmed_to_fit`, `float64_input_changes_jax_random` | As strict. |
| `lost_list_stops_all_collection` | As strict, now that it asks for the cure. |
| `singular_solve_gives_finite_numbers` | Stricter. The manual's own line must stop all 300 matrices. |
| The two rolling upgrades from 0.1.0 | **Met in part.** Runs now wait out an outage of the store (planted). They still fail under 0.1.0's own scheduler if the stores go first, which is a known issue. `test_store_outages.py` has the other orders, but only with a build of 0.1.0, and wasn't run here. |
| `given_up_submission_lands_after_read`, `removed_name_passes_on_its_limits` | No change and no test, as decided. |

## The documents

[The eleven disagreements](documents_disagree.md) are as recorded, and each known issue has its line and its test. Of the three that are "kept", healing is kept by a wider exception, "lost or damaged".

These promise less than 0.2.0's documents did, and **are not among the known issues:**

| Page | What is less |
| --- | --- |
| Faults | Checkpoints of a row with large results may cost over 5%. |
| Maintenance | A recovered cluster takes no change until a majority has joined. Several new disks at once need `store.accept`. Both are the price of losing no data. |

These did too, and are settled:

| Page | What was less | Now |
| --- | --- | --- |
| Faults | A later loop whose saved values pass 256 MiB of entries takes no more checkpoints. | [A known issue](risks_that_remain.md). |
| Running | `run.state` lacks a sparse transpose or sum whose indices the program computes. | [A known issue](state_of_sparse_transpose_goes_by_columns.md), with its test. |
| Solvers | An eigenvalue of zero may keep 160,000 times its rounding. | [A known issue](lobpcg_fails_on_zero_eigenvalues.md), with its test, after two more attempts. |
| Solvers | `ssor` and `ilu` take only real matrices. | A known issue, with its test. 0.2.0 refused them too, and they would need complex kernels. |
| Solvers | A singular solve may give finite numbers. | No elimination in floating point can keep the old sentence. |
| Frameworks | "Activations" and "their common gradients" became shorter lists. | [Mended](imports_refused_what_the_manual_promised.md). |

## A second review

A second independent reviewer (a model), who had also written none of the changes, checked what was left, and every line removed from `tests/` between 0267f043 and a70f24ea.

### The simulator's `rework`

**The remaining excuse hides a broken promise.** The manual says that a restart repeats about one interval for each level. `rework` allows 1.5 for each, and an iteration more, before any excuse.
These are the 15 drills of [the author's search](simulator_gave_way.md), all cuts in one direction. The counts with planted faults there weren't repeated.

| Drills | Levels | Interval | Done twice | Excused |
| --- | --- | --- | --- | --- |
| 9 | 1 | 1 or 2 s | Two iterations, 4.2 or 6.2 s | Yes |
| 5 | 1 | 1 s | Three iterations, 3.8 s | Yes |
| 1 | 2 | 1 s | Three iterations, 4.7 s | No |

The reason given is sound, and no answer changes, but the manual has no such exception. The first excuse, two iterations after any silence, goes beyond it too. **All are now a known issue.**
The author's seeds needed a patched simulator. Seed 293398 fails the unchanged one in the last way, and is `test_cut_in_one_direction_repeats_three_long_iterations`. The excused cases have no test of their own.

### The six mutants (513bed47)

Each was planted, breaks its rule, and fails on an assertion about that rule. The real code passes the same tests.

| Mutant | How it fails |
| --- | --- |
| `failure_goes_ahead_of_group` | The `take` is ahead of the group. |
| `batch_moves_failures` | The `take` comes before the check. |
| `batch_across_depths` | The compiler finds that a batch waits for itself. |
| `butterfly_skips_a_short_run` | A hub's sum lacks terms. |
| `speed_over_a_moment` | 32 iterations may be in flight, not 2. |
| `collect_while_adopting` | The roots pass for complete during an adoption. |

The simulator itself vouches for none of these rules. `mutants.py` takes any failure of the named tests for a catch, even a crash.

### The rest, from reading

| Change | Verdict |
| --- | --- |
| The expanded graph of a plan's third try (51b8b435) | As strict. It mirrors the tries of `partition`, and only chooses where the expected trips of the compiler's own loops come from. Outputs are still compared with the written program's. |
| `ARunWithoutCheckpointsKeepsItsMakeshiftPlan…`, now `…BeginsAgainWithItsTunedPlan…` | **One of its two cases is reversed:** a young run now leaves a hasty plan however little that should gain. The rule changed, and the manual says so. Counts are still exact, and it also asks that a new scheduler restarts nothing. |
| `ReplayBuffer.KeepsABoundedLog…` | As strict. It asks for the refusal itself at the same three points, where it read a flag. |
| The simulator's coverage of `log_dropped` | No check of a run changed. It counts the refusal, where it counted the flag. Half of the overtaking seeds now have a small backlog. |
| `test_a_module_may_be_loaded_only_by_the_function` | Stricter in four cases, and an edit is still refused. An unloaded module is no longer checked, which is a known issue with its test. |
| `wait_for_ticks` | As strict. It waits for the first mark, and then for as many ticks. |
| The mutant `tell_a_scheduler_unasked` | The same edit, with a new argument. |
