# A lost index input ended a run for good

Found by an independent tester (a model). Scripts: `lost_index_input_ends_run_for_good`, `store_away_for_a_moment_ends_runs_for_good`.

**How it showed.** The only copy of an index input went bad. The run failed at its next start, couldn't be resumed once the array was sent again, and lost its checkpoints.

**Cause.** `Run::stumble` took every error but `internal` and `unavailable` for a fault of the graph.

**Fix.** Only `invalid` is for good, and only in a run that has never started.

**Test.** `LostIndexInput.EndsARunResumablyWithItsCheckpoints`.

**Cost.** None.
