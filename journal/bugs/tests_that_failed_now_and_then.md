# Tests that failed now and then

Each was seen by a developer (a model), and none left a log.

- **`Records.AWriteWhoseAnswerIsLostTakesEffectOnce`, and `coordinator_test` when its etcd died of SIGHUP.** Load isn't the cause: the first passed 600 times, 40 at once on four cores.
  But it pauses etcd for 3 s, and Linux hangs up a process group that is orphaned while one of it is paused, as when the shell that began a background job exits.
  With that done on purpose it failed 4 times of 4, with etcd dead of SIGHUP. Each test's etcd now has a session of its own, and it passed 3 times of 3. That the first failure had this cause is likely, but can't be shown.
- **`test_workloads_full[nested]`** timed out at a load near 100. Its 64 workers go in step, so each iteration waits for the last to get a core. It is marked `every_core`, and runs alone.

**The simulator judged a plan by another's graph.** Once a plan that doesn't fit had a third try, `test_a_random_program[46]` failed every time, with a task "which should not run".
The simulator takes the trips of the compiler's own loops from the expanded graph, and knew only two tries. It now finds the one that won. No check was changed.

**A refused store didn't say why.** `test_the_second_of_two_new_disks_takes_an_operators_word` failed once in a full run. Both new disks had been labelled before one went on trial, and the other dropped its refusal, which was for a store that it hadn't opened.
So it went on saying that no coordinator had checked it. It now keeps the refusal (`AdmittedNode.SaysWhyItIsRefusedThoughItsStoreWasJustMade`).

**A stop came before the record.** `test_a_cluster_that_is_closed_stores_the_checkpoint_of_a_running_run` failed 15 times in 120 on busy cores, and 0 in 120 once stopping processes [waited for the record](orderly_stop_loses_last_checkpoint.md).

**The thread sanitizer reported a race in spdlog.** Two threads of `Session.WaitsForAnUploadThatHoldsUpItsProbes` were the first to log. The library guards the making of its logger, but isn't instrumented. Unit tests now make it before any thread starts.

**A relay passed a ping and its answer in one turn.** `Relayed.MeasuresTheRoundTripOfThePathThatPacketsTake` measured 371 µs on busy cores, where it expects over 500. The relay now passes answers first, so each waits out its pause of 1 ms. The limit is unchanged.

**A tunnel passed a ping after it was told to stall.** `OneConnection.IsReplacedIfItDiedWhileItWasIdle` failed under the thread sanitizer, in about half of 400 runs on crowded cores. The ping ended the link's trial, so the connection hadn't died while idle.
The tunnel now stalls halfway through the same idle time. The wrong guess was a race between the two ends' dials.

**A test wrote to etcd before its coordinator had.** `test_no_start_converts_the_data_unasked[1]` lost its key in CI. A lone coordinator [makes its log again](interrupted_first_up_never_starts_again.md) until it has itself had an answer, and the test's own write doesn't count.
With the coordinator paused from its start, the key was lost at once. `Machine.put` now waits for that first answer. No user can write before it.

**A spare plan was counted.** `test_a_graph_is_compiled_while_its_floats_are_uploaded` saw two compiles in CI, and in 3 of 100 runs on crowded cores. The first guesses were a drift in measured speeds, and the standby plan.
The second was for one worker: when a heartbeat is late, the scheduler compiles for the others. The test now wants one compile on most of five clusters, and all else on each. A reviewer (a model) found "any of five" too weak. A rare second compile of the run's own plan can still pass.

**A status was read before the scheduler had the detail.** A new check in `keeps_its_checkpoint` found no checkpoints listed just after a restart, in two tests of a full run and in 15 of 24 runs on busy cores. The scheduler had started before its store, and the status said so. The checkpoint itself was there.
The check now takes the first list that isn't empty. That a status is empty meanwhile is a known issue, with no fix tried: reading the detail for each status would make statuses fail while the store is away.

**The main job ended before its last crash.** `test_a_run_iterates_again_within_a_second_of_each_crash[main_job-64]` waited for a seventh attempt of a run that had succeeded in its sixth. Probably it now keeps more work through each crash; that wasn't measured. The job has 100,000 steps instead of 1,000. The crashes and the limit are unchanged.
