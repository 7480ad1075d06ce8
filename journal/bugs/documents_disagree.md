# Eleven places where the documents disagreed

Found by an independent reader of release 0.2.0 (a model), with no script. The tests that are expected to fail are in `tests/known_issues/test_exceptions.py`, unless another file is named.

| Subject | The stronger sentence | Outcome |
| --- | --- | --- |
| Stalls | A worker's fault costs 5 s, even near a coordinator's | **Kept.** The checker no longer allows 10 s, and `a_worker_fails_without_a_scheduler` overlaps the two: the run was back after 2.9, 5.0 and 6.9 s, counted from the scheduler's fault. No fault leads to the 11 s, since each stuck worker is noticed in 3 s. That timer guards against bugs. |
| Healing | Only the loss of most disks needs an operator | **Kept.** A record with no good majority, and a lone coordinator's cut log, are damage to most disks. The data is gone, so nothing can heal it. The sentence now says "lost or damaged". |
| Majority | Runs resume when a majority returns | **A known issue,** with [its own entry](restart_with_one_away_stops_cluster.md). |
| Time limit | A run stops at its limit | **A known issue.** A run that stopped on the dot would lose its unsaved work, and one whose iteration is longer than its limit would never advance. `test_run_goes_on_past_its_time_limit`. |
| Logs | Each value comes once | **A known issue.** A loop can log without end, so something must give. Failing the run at the limit, or at the quota, would cost a result for the sake of a plot. `test_values_past_a_full_log_are_dropped`. |
| Revocation | It is final | **A known issue.** A restore puts back disks that never heard of it. Voiding every token at each `recover` would break the documented restore. A list of revocations beside `node.toml` would outlast only some restores, and wasn't tried. `test_restore_undoes_a_revocation`. |
| Repeats | Every request may be repeated | **Impossible** for a submission with neither key nor id, which looks the same as a second run that is wanted. Refusing those would break the documented `curl`. The API's description now says so. |
| Other matrices | Any with as many entries will do | **A known issue.** Shapes are static, so a block with room for any matrix would hold all entries, and each block would cost as much as the whole. `test_matrix_with_as_many_entries_overfills_a_block`. |
| Other releases | Only other arithmetic is refused | **Kept.** `require_same_bits` compares just the hash, and the upgrade's page now agrees. |
| Rows of loops | A restart skips the finished part | See [its own entry](row_with_large_results_takes_no_checkpoint.md). |
| Fairness | Others' runs are set aside after 2 s | **A known issue** for a run without checkpoints. Setting it aside would throw its work away, and it might never finish. `test_run_without_checkpoints_holds_up_another_user`. The 10.3 s that were measured are of a user who had just held the whole cluster, and so wasn't under their share. |
