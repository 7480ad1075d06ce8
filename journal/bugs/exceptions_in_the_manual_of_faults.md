# Three exceptions that the manual of faults had gained

An independent reviewer (a model) asked whether they weaken what 0.2.0 promised.

| Exception | Verdict |
| --- | --- |
| A restart takes an older checkpoint if the holders are cut off | No. A quick checkpoint is promised to survive the loss of one machine, and this takes both of a piece's holders. |
| A run between attempts waits for a scheduler | Yes: runs were said not to stop. Only a scheduler can number an attempt, so no small fix exists, and none was tried. Expected to fail: `test_a_run_that_is_moving_waits_for_a_scheduler`. |
| Copies may go after 2 minutes of a store's outage | Yes: a cancel was said to make a durable checkpoint. [Mended since](full_store_loses_quick_checkpoints.md). |
