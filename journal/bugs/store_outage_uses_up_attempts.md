# An outage of the store failed the runs that were under way

- **Found by** a model, while it looked into [the upgrade from 0.1.0](rolling_upgrade_from_0.1.0_loses_the_store.md). No upgrade is needed: it stopped a cluster's only storage node under four runs.
- **Showed as** four runs that had failed, resumably, after about 90 s: "its attempts keep failing without progress".
- **Cause.** After a worker had failed to use the store, the scheduler tried a write of its own, but only to decide whom to blame. It then began the next attempt, whatever it had learnt.
- **Fix.** The run waits until that write succeeds, and until at most one node is silent. The write alone wouldn't do: with two of five nodes away, it may find its homes while an output never does.
- **Tests.** `Blame.ARunWaitsOutAnOutageOfTheStoreOrOfSomeOfItsChunks`, `test_a_run_uses_up_no_attempts_while_the_store_is_down`.
  Three unit tests had expected a new attempt during an outage. They now end the outage first, and check the same things.
- **Cost.** The wait has no bound, like that of a run whose submission can't be read. An outage still costs one attempt, or a few if it is of some chunks only, since nodes count as silent after 2.5 s.
