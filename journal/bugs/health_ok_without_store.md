# Health was ok without a store

- **Found by** an independent tester (a model). Script: health_ok_without_store.py.
- **Showed as** 200 from `/v1/health` while every submission failed, and no warning at all for read-only disks.
- **Cause.** `ok` ignored the store, and a node's ping said nothing of its disk's mode.
- **Fix.** A ping tells of a read-only disk. Health warns of each, and is 503 once too few nodes answer or can write.
  A recovered coordinator that awaits the others still gives 200 with its warnings, since recovery waits for that. A disk that fails writes but stays writable isn't noticed.
- **Tests.** `test_health_fails_while_the_store_takes_no_writes`. Only the script covers read-only disks.
- **Cost.** None. Coordinators of earlier builds take the longer mark for any other.
- **Two more of its kind,** from an independent tester (a model): `health` stayed plain 200 when etcd was too full for runs, and after a chunk was lost. It now fails on the first, and the scheduler's warns of the second (`Janitors.KeepNewRunsOutOfACrowdedEtcdUntilItHasRoom`, `test_it_names_what_a_lost_or_damaged_chunk_belongs_to`).
