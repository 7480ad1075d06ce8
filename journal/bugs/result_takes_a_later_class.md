# A result took the class of a later trace

- **Found by** an independent tester (a model), with `result_takes_a_later_class`.
- **Symptom.** Of two dataclasses from one factory, the first graph's result had the second, so its methods gave the other model's values.
- **Cause.** Classes were remembered by module, name and fields, and the last one won.
- **Fix.** A graph holds the classes that it was traced with, and hands them to its runs, for results and loop states. For a graph from a file or a run found by id, a class that its name doesn't lead to is matched by a fingerprint of its code and closures (`_fingerprint.py`).
- **Test.** `tests/python/test_result_classes.py`.
- **Cost.** The structure's JSON has a new optional key.
- **Not taken.** Numbering the classes would make a graph's bytes depend on what the process traced before, and so break retries with a key.

## Further finds

An independent tester (a model) found these. Their tests are near the ends of that file and of `tests/frameworks/test_equinox_statics.py`.

| Script | Cause | Fix |
| --- | --- | --- |
| `key_retry_refused_for_a_local_class` (regression) | The graph's bytes held a hash of all that methods close over, random for an opaque object | They hold an `outline`, of only the attributes that methods name. A value that a method itself names, such as a start time, still counts |
| `old_graph_files_lose_result_classes` (regression) | Files of 0.2.0 have no fingerprints | They get a class or pytree by its names, if the process has traced only one such |
| `classes_that_differ_in_post_init_are_mixed` | Constructors were left out, though `replace` calls them | A dataclass's count, and two classes of one graph never share a mark |
| `local_result_class_hangs_or_is_swapped` (its hang is a regression) | The outline walked every path of linked objects, and left out what a closure's object reads when it is called | Each object is listed once, and `__call__` counts as named (`test_a_class_may_close_over_linked_objects`, `test_a_file_finds_the_class_that_closes_over_its_own_object`) |

**Still open,** as cases of those two tests that are expected to fail:

- An object that methods only pass on counts by its class's name, so a file or a run found by id can get a later class. Counting all of it is what broke retries with a key.
- About a hundred objects that are linked through sets or dicts' keys exceed Python's recursion limit. A limit on the depth was not chosen, since it would hide differences.

Also open is `key_retry_refused_for_a_class_that_logs`, a regression: a start time or folder that a method closes over changes the graph's bytes, so a retry with a key is refused (`test_a_start_time_that_a_method_only_prints_leaves_the_file_alone`, expected to fail).
No fix was tried, as the outline can't tell such a value from a model's parameter. It wasn't undone, since results then silently had another model's methods.
