# `await-repair` overlooked chunks that a run had yet to name

- **Found by** an independent tester (a model). Scripts: `await_repair_overlooks_a_run_being_adopted.py` and `await_repair_overlooks_a_result_being_stored.py`.
- **How it showed.** Three coordinators were replaced in quick turn, each followed by `await-repair`. A run succeeded, but its result or a tenth of its saved values were gone.
- **Cause.** A pass repairs only what the scheduler knows of. It knows nothing of an attempt that it is adopting, or of outputs that are being stored, yet the pass counted as whole.
- **Fix.** A pass during an adoption doesn't count for `await-repair`. Outputs, like saved values and checkpoints, [look after themselves](write_outlasts_replaced_stores.md).
- **Tests.** `test_it_waits_for_a_run_that_is_being_adopted`, `Repair.CountsForANodeOnlyIfItIsWholeAndBeganAfterTheNodeStarted`. The first passed without the fix while it looked only at the message, which is also shown as progress. A longer wait was the wrong guess.
- **Cost.** `await-repair` waits for a pass in which no run is being adopted.
- **Checked.** The unit test fails with its line of the fix taken out.
- **Failed attempt.** At first no pass counted while a run stored its outputs either. That [could wait for ever](await_repair_starves_behind_a_sweep.md).
