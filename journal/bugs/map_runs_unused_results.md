# An unused result of `ls.map` could fail the run

- **Found by** an independent tester (a model), with `map_runs_unused_results`.
- **Symptom.** An index out of range failed the run, though only an unused result needed it.
- **Cause.** All results lie side by side in one operation's value, which pruning keeps or drops whole.
- **Fix.** When a graph is finished, `map_results.cpp` puts zeros in the body for each result that no live slice reads, prunes the body, and drops the operands that only those needed. It does so for maps inside maps, and again for earlier maps.
- **Test.** `test_a_map_skips_unused_results` and the two after it, in `tests/python/test_maps.py`.
- **Cost.** One search for live nodes in a graph with a map. The zeros still take room. Saved graphs stay as they are.

One map for each result would run their common loops several times.
