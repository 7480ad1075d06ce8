# A store that was full, or long down, cost runs their quick checkpoints

- **Found by** a model that checked the manual's exceptions against the promises.
- **Showed as** a cancelled run that resumed from nothing, after another had waited 2 minutes for its memory. With a full store, a running run lost its only checkpoint as soon as another needed the room.
- **Cause.** Both were limits by design: `evacuate` gave up after three tries or 2 minutes, and `preserve` kept its room for 2 minutes.
- **Fix.** `preserve` keeps the room for as long as it tries. Copies that `evacuate` couldn't store keep theirs too (`hold_room`), and are tried again with pauses of up to 32 s.
  The run that needs the memory gives up its booking and waits in the queue, so runs that fit still start, and the holder goes on taking quick checkpoints.
  The room is free once the store takes a checkpoint, the run is deleted or expires, or a piece has no holder left.
- **Tests.** `AwaitingTheStore.*`, `CrowdedWorkers.KeepAQuickCheckpointFromItsOwnRestartWhileTheStoreIsFull`, and `a_run_waits_for_the_memory_of_a_checkpoint` in `test_full_store.py`.
  The last replaces an expected failure that took 158 s, and passed with the fix.
- **A changed test.** `Preserving.WorkIsAtRiskOnceItsCopiesHaveMadeRoom` used this bug to lose its copies. It now puts the workers over their bound instead.
- **Cost.** A run that needs that memory waits for as long as the store is full, and up to 32 s more. So does a restart that has no room beside its own copies.
- **Left.** Copies still go after three tries if a worker is over its bound with no run starting, or if a restart can't read them and the store refuses them too.
  Workers that are told to stop wait [only 20 s](store_blink_lets_stopping_workers_go.md) for a store that refuses.

## Two leads, from reading only

- **A set-aside run's last checkpoint can stay in doubt,** since the attempt ends before every worker has told how far it is. `run.state` then refuses until the run goes on. Nothing is lost, and no fix was tried.
- **A quick checkpoint resets a run's strikes even if it is then lost.** A run that always kills all its holders is thus tried for longer. Promotion is earned across attempts, so a durable checkpoint should in time come
  so near the crash that no other does, and the strikes then add up. With a full store they may not. No fix was tried, since it would fail runs that now go on.
