# Stopping workers left with their checkpoints if the store was away for a moment

- **Found by** an independent tester (a model). Script: `store_blink_lets_stopping_workers_go.py`.
- **Showed as** a run with no checkpoint left, in five stops of five, when the workers got SIGTERM just as the only store's process crashed, or while one of two storage nodes restarted.
- **Cause.** One failed save of the run's detail counted as a store that would never take the copies, so the workers were let go.
- **Fix.** For 20 s after a worker first asks to leave, a failing store is no reason to let it go.
- **Tests.** `Preserving.AStoppingWorkerWaitsOutAShortOutageOfTheStore` and its two neighbours, and `test_workers_wait_for_a_store_that_is_restarting`.
- **Cost.** A worker with quick checkpoints takes 20 s to stop beside a store that stays away or full. After that they are lost with it.
