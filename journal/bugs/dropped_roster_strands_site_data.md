# A recovery that dropped the list of stores stranded the site's data

- **Found by** an independent tester (a model). Script: dropped_roster_strands_site_data.py.
- **Showed as** uploads that were called lost, with their objects in a folder of the old name.
- **Cause.** The cluster drew a new id, which names its part of the site's store.
- **Fix.** `recover` takes the id from its machine's store.
- **Tests.** `test_a_recovery_that_drops_the_list_of_stores_keeps_the_sites_data`.
- **Cost.** None.
