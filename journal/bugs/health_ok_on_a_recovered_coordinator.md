# `health` is 200 on a recovered coordinator that takes no work

- **Found by** a model, while it mended [the neighbouring bug](health_ok_without_store.md). There is no script.
- **Shows as** 200, with warnings, until a majority of the coordinators has joined, however long that takes.
- **Cause.** It was meant. Every release's steps for a recovery say to start the others once `health` answers, and the testers' scripts wait for that 200, as an operator's would.
- **Mended in part.** It is 503 from 30 s after its first answer on, so a recovery that is stuck raises an alarm. A 503 from the start would hang those scripts in the middle of a recovery, which is worse.
- **The same 30 s** now apply while storage nodes haven't served since the recovery. A lone coordinator with separate nodes was 503 after 2.5 s, so those steps could hang (restore_waits_for_health_for_ever.py, by an independent tester, a model).
- **Weighed again,** with no code tried. An alarm and a recovery script send the same request, and want opposite answers. Only a new request for the scripts would part them, and the old ones would still hang.
- **The manual's steps** no longer wait for `health`, so a later release can drop the 30 s.
- **Tests.** `test_a_recovered_coordinator_is_healthy_before_the_storage_nodes_are_started`, `test_a_recovery_takes_no_change_and_collects_nothing_until_a_majority_has_joined`. For the first 30 s, expected to fail: `test_health_is_ok_on_a_recovered_coordinator_alone`.
