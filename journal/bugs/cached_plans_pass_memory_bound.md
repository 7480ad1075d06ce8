# Cached plans pass the memory bound

- **Found by** an independent tester (a model). Script: cached_plans_pass_memory_bound.py.
- **Shows as** about 100 MiB that no plan counts, on a worker that has run 18 large graphs.
- **Cause.** The cache counts plans by their encoded size. Linked, they take several times that, and they don't give way to a run.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_cached_plans_pass_memory_bound`, in `tests/known_issues/test_workers_bounds.py`.
