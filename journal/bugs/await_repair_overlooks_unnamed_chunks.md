# `await-repair` overlooked chunks that a run had yet to name

- **Found by** an independent tester (a model). Scripts: `await_repair_overlooks_a_run_being_adopted.py` and `await_repair_overlooks_a_result_being_stored.py`.
- **How it showed.** Three coordinators were replaced in quick turn, each followed by `await-repair`. A run succeeded, but its result or a tenth of its saved values were gone.
- **Cause.** A pass repairs only what the scheduler knows of. It knows nothing of an attempt that it is adopting, or of outputs that are being stored, yet the pass counted as whole.
- **Fix.** Such a pass doesn't count for `await-repair`. Pulses say when a worker stores its outputs. That doesn't stop collection, since the outputs may need the room.
- **Tests.** `test_it_waits_for_a_run_that_is_being_adopted`, `Adoptions.AreNotTheOnlyCauseOfUnnamedChunks`, `Repair.CountsForANodeOnlyIfItIsWholeAndBeganAfterTheNodeStarted`. The first passed without the fix while it looked only at the message, which is also shown as progress. A longer wait was the wrong guess.
- **Cost.** `await-repair` waits for a pass in which no run does either.
- **Checked.** Each of the two unit tests fails with its line of the fix taken out.
- **Saved values and checkpoints** are stored all the time, so the same rule could wait for ever. They have [another](write_outlasts_replaced_stores.md).
