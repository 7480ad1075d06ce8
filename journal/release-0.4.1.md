# Release 0.4.1, checked

All checks ran on one machine of 32 cores, with many nodes in network namespaces. None ran on NFS or on separate machines. [What the fixes cost](bugs/README.md#what-the-fixes-cost-the-main-job) is with the bugs.

## A record under faults

An independent tester (a model) wrote the load and the checker, which shares no code with Loomsplit, and caught 22 of 22 planted errors.
The load has teams, computed indices, maps, files, S3, the site's store, drains and revoked tokens, with three, four and five voters. A reboot drops what a disk hadn't synced.
At cfb17e72, 20 clusters had 1,008 faults of 42 kinds and 3,143 runs, with no wrong value and no loss. One more, of five coordinators on a single core, never served again after a whole stop; the same seed passed on two cores.

A second tester (a model) ran it once on the final code, 68226a0c: five clusters, 547 faults of 42 kinds, 3,108 runs, 5,441 results and 3,721 output files.
No value was wrong, and nothing confirmed was lost. **It didn't pass clean:** [two figures were briefly wrong](bugs/figures_run_ahead_of_the_record.md).

The cores were overloaded, so the bounds of 1 s and 5 s weren't judged. There was no `recover`, backup or wrong clock.

## Upgrading

Another tester (a model) upgraded running clusters of 0.4.0 with one, three, four and five voters, separate storage nodes, and the site's store in a folder or a bucket, mostly once each, and restored about 20 backups.
Nothing was lost, but runs that were publishing failed on their own outputs. That is mended, and its script passes.

Every earlier release's samples open, and this one has its own.

## The testers' scripts

The 128 scripts for 0.4.0's bugs ran on 68226a0c, three at a time beside that record. The 166 older ones ran on 03c20812, on busy cores. These didn't pass:

| Script | Why |
| --- | --- |
| takeover_waits_for_paused_machine | Its set-up broke. It needs two crashed coordinators of three to serve without the third, which is no longer promised. |
| power_cuts_deadlock_a_recovery | Its set-up broke, also at a second try: it [needs an unsafe step](bugs/power_cuts_deadlock_a_recovery.md) that is gone. |
| row_with_large_results_takes_no_checkpoint | It broke, since its run had already succeeded. |
| slow_crasher_fails_its_neighbour | It takes 25 minutes, and was stopped after five. |
| jax_dropped_model_still_runs, torch_list_argument_acts_as_tensor, torch_encoder_padding_differs, object_put_back_cannot_resume | They show what the manual describes. |
| Eleven more | Their authors have retired them, and four of those need a build of 0.1.0. |
