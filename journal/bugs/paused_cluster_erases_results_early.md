# A pause of the cluster counted towards retention

- **Found by** an independent tester (a model). Script: paused_cluster_erases_results_early.py.
- **Showed as** a result that was erased as a frozen lone coordinator woke.
- **Cause.** The cluster's age was the steady clock since the term began. Uploads go by the same age.
- **Fix.** The age stands still 5 s into a pause of the scheduler. Leases are timed by it too, so all expire with such a pause.
- **Tests.** `Retention.LeavesOutAPauseOfTheScheduler`.
- **Cost.** After such a pause, each client's next change takes a second try.
