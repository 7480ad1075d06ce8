# A recovery on a voter gave the cluster a new id

- **Found by** an independent tester (a model). Script: voters_recovery_loses_site_store.py.
- **Showed as** all the site's data being called lost, after `recover --drop-damaged` had dropped the list of stores on a machine with no store.
- **Cause.** [The first fix](dropped_roster_strands_site_data.md) took the id only from the recovering machine's store.
- **Fix.** Without one the id is provisional, and the site's store isn't used. A store that [the operator accepts](recovery_takes_another_clusters_disk.md) brings the old one back. If none has any, the new one stays.
- **Tests.** `Stores.AnAcceptedStoreBringsBackAnIdThatARecoveryHasLost`.
- **Cost.** None.
