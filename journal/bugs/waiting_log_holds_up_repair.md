# A log that waited for an earlier loop held up `await-repair` and collection

- **Found by** an independent tester (a model). Script: `await_repair_starves_behind_a_logger.py`.
- **How it showed.** One run saved a value, and then logged much beside an earlier, independent loop. `await-repair` ran into its timeout until that run was cancelled.
- **Cause.** A worker that had ever stored something, and had messages waiting, said that those might name chunks. No pass collected then, and since [a recent fix](await_repair_overlooks_unnamed_chunks.md) none counted as a repair.
- **Fix.** The worker names such chunks at once, in `ChunksStored`, and the scheduler keeps and repairs them.
- **Tests.** `test_it_waits_for_no_run_whose_log_waits_for_an_earlier_loop`, `Workers.NameTheirOutputsAheadOfALogThatIsNotHeard`, `Adoptions.AreTheOnlyCauseOfUnnamedChunks`.
- **Cost.** One more small message for each that waits and names chunks.
