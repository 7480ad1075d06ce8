# Stopping workers left with their checkpoints if the store was away for a moment

- **Found by** an independent tester (a model). Script: `store_blink_lets_stopping_workers_go.py`.
- **Showed as** a run with no checkpoint left, in five stops of five, when the workers got SIGTERM just as the only store's process crashed, or while one of two storage nodes restarted.
- **Cause.** One failed save of the run's detail counted as a store that would never take the copies, so the workers were let go.
- **Fix.** For 20 s after a worker, coordinator or storage node first asks to leave, a failing store is no reason to let it go, and the checkpoints are tried again and again.
- **The first fix fell short,** as another tester (a model) showed:
  - It left out coordinators, on the guess that a store doesn't come back while its cluster stops (`store_blink_lets_a_stopping_coordinator_go.py`).
  - A store that took records but no checkpoint used up an evacuation's three tries at once (`stopping_workers_dont_wait_for_a_full_store.py`).
  - Those tries stayed spent, so a later stop lost the checkpoint though the store had room again (`spent_tries_lose_a_checkpoint_beside_a_sound_store.py`, `stop_after_a_full_store_has_room_loses_held_checkpoint.py`).
- **Tests.** `Preserving.AStoppingWorker…`, `Preserving.AStoppingCoordinatorWaitsOnlySoLongForAStoreThatIsAway`, `Preserving.TriesThatOneLeaverHasSpentDoNotLetTheNextGo`, `test_workers_wait_for_a_store_that_is_restarting`.
- **Cost.** While runs have quick checkpoints, a machine takes 20 s to stop beside a store that stays away or full. After that, those that only it holds are lost.
  A change of scheduler starts the 20 s again. With the storage nodes stopped first, a tester (a model) saw coordinators take up to 46 s, where they had taken 6 (`stopping_storage_first_takes_20_s.py`). A whole cluster with nearly full stores took 30 s, not 8.
