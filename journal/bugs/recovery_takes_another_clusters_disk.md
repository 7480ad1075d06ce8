# A recovery without the list of stores took any cluster's disk

- **Found by** a model, from reading, and confirmed by a unit test.
- **Showed as** another cluster's store that was renamed, after which its data would be collected.
- **Cause.** A recovery that has lost the cluster's id takes it back from the first store with data. That opened every place to any id, so as to rename the stores that had been made meanwhile.
- **Fix.** Only those stores' places are opened. Any other store with data must bear the id, or have `store.accept`.
- **Test.** `Stores.OnceARecoveryHasItsIdBackAnotherClustersDiskIsLeftAlone`.

## The first disk

- **Showed as** the wrong disk's id being taken if it came first, so that its data would be collected and the right disks refused.
- **Cause.** Nothing else on the machines names the cluster, and three places guessed: the first store with data, the recovering machine's own store, and any store in a place that the records hadn't seen. A label with no chunks beside it was written over, though it may be the only name of the site's data.
- **Fix.** While the id is lost, every labelled store waits, and only one with `store.accept` gives it back. Without that file, a store is renamed only if the records name that very store.
- **Tests.** `Stores.NoIdIsTakenFromADiskThatNobodyAccepted`, `Stores.AnAcceptedStoreBringsBackAnId`, `test_a_recovery_that_drops_the_list_of_stores_keeps_the_sites_data`.
- **Cost.** One `touch`, after a recovery that lacks the list of stores.
