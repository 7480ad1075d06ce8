# A `LocalCluster` stopped once no variable named it

**Found by** an independent tester (a model). Script: `local_cluster_stops_when_unreferenced`.

**How it showed.** A function that started a cluster and returned a run lost that run.

**Cause.** A finalizer watched the client, which a `Run` doesn't hold.

**Fix.** It stops only as the docs say: at `close()`, at the end of a `with`, or with Python. Tying it to the session instead would still have failed a second client of its URL.

**Test.** `test_a_local_cluster_outlives_its_last_name`.

**Cost.** A cluster that is never closed keeps its processes until Python ends.
