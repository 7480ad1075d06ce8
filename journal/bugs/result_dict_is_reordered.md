# A dict result came back sorted from a cluster

- **Found by** an independent tester (a model), with `result_dict_is_reordered`.
- **Symptom.** `u, p = result.values()` was right with `run_local`, and swapped on a cluster.
- **Cause.** A plain dict has no `__structure__` output, and a run's record kept its outputs in a map by name.
- **Fix.** The record keeps them in the graph's order, the API gives each output's `position`, and `Run.result` sorts by it. That mends graph files of earlier releases too. Other nests and loop states already carried their order.
- **Test.** `test_a_dict_keeps_its_order` in `tests/python/test_result_classes.py`.
- **Cost.** None. A map and a vector of pairs are stored as the same bytes. Results that an earlier build stored stay sorted.
- **Not taken.** A `__structure__` output for unsorted dicts would have added an array to most result files. Listing the outputs in the graph's order was tried, and broke an HTTP caller that relied on the sorted list.
