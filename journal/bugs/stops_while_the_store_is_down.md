# Two ways to lose work by a move or stop while the store was down

Both were found by reading, by models, and then shown by unit tests, which fail without the fixes.

## A move left at a checkpoint that wasn't on record

- **Showed as** a run that went back to its last recorded checkpoint if the scheduler changed after the move.
- **Cause.** After 10 s, a move made do with a quick checkpoint that only its scheduler knew.
- **Fix.** The move is called off, as for any checkpoint that can't be saved, and is tried again later. Only a run whose machine is stopping still leaves, since staying would lose more.
- **Test.** `Moves.ADrainMovesNoRunWhileItsCheckpointCannotBeRecorded`. What is left, for a stopping machine, is in `tests/known_issues/test_new_scheduler.py`. Staying paused for all of the stop would only narrow that, and would hold up the machine for 2 minutes.
- **Cost.** No drain or better placement moves a run while the store takes no records, and each try pauses it for 10 s.

## Logged values held up the last checkpoint

- **Showed as** a worker that got no answers to its logged values after SIGTERM. Its checkpoint comes behind them, so none would have arrived.
- **Cause.** The scheduler answers no more once a worker's backlog lacks receipts, so that another scheduler could still adopt the attempt.
- **Fix.** That limit is lifted for a run that must leave. The bound of 64 MiB on the scheduler's memory stays, so a run that logs more than that before its next checkpoint still takes none.
- **Test.** `Log.ThatTheStoreRefusesHoldsUpNoLastCheckpoint`.
- **Cost.** If the scheduler changes during such a stop, the attempt may not be adoptable.

## Two other suspicions from that reading

- **`kill_silent_heads` kills no head after a long cut.** Its lenders are lost too, and their loans are forgotten with them: `Lending.AHeadIsSparedIfItsLendersAreBackFirst*`.
- **`Stint::can_have`** can approve a wider offer because the present plan fits. If the wider plan then needs more than its estimate, the run comes back from its checkpoint, and `note_need` keeps that width from being offered again. That is one needless move and no lost work. That was only read. One of 2,600 further seeds of the simulator, 9000002394, does move to where it was, after an offer of fewer workers. Having `can_have` refuse a plan that is squeezed onto fewer workers didn't change that, and it was [mended later](move_comes_back_to_the_same_workers.md).
