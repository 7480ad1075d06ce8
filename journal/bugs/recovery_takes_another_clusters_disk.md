# A recovery without the list of stores took any cluster's disk

- **Found by** a model, from reading, and confirmed by a unit test.
- **Showed as** another cluster's store that was renamed, after which its data would be collected.
- **Cause.** A recovery that has lost the cluster's id takes it back from the first store with data. That opened every place to any id, so as to rename the stores that had been made meanwhile.
- **Fix.** Only those stores' places are opened. Any other store with data must bear the id, or have `store.accept`.
- **Test.** `Stores.OnceARecoveryHasItsIdBackAnotherClustersDiskIsLeftAlone`.
- **Left.** If the wrong disk is the first with data, its id is taken: nothing else on the machines names the cluster. The right disks are then refused, and `health` says so.
