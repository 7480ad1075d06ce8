# State was missed beyond the search's limits, and in counted lists

- **Symptom.** Each run repeated the first call if a count lay over five steps deep, past entry 256, in an array of over 16 MiB or in a tuple's array, or if the state was a bit generator or a list that was counted without `len`.
- **Cause.** The search stopped silently, and the import tried only likely lengths of a list, and only three draws.
- **Fix.** The search has no limit, and enters tuples, keys, buffers and bound methods. A late call gets a write-only stand-in for each growing container, and unreadable draws from each generator. What changes and has no stand-in is refused. See [the decision](../rehearsing.md).
- **Test.** `test_state_is_refused_whatever_and_wherever_it_is`, in `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** Three kinds of harmless program are refused: `log[len(log) - 1]`, a branch on a log's length that assigns, and a branch on a random draw that always goes one way. Each export reads all writable arrays that the program reaches.
