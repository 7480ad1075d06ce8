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

These were mended later. Their tests are in `tests/python/test_result_classes.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A retry with a key was refused if a method closed over a start time (`key_retry_refused_for_a_class_that_logs`, a regression) | The outline is in the graph's bytes, and can't tell such a value from a model's parameter | The client sends a hash of the file without its fingerprints, as `graph_identity`, and the key goes by that. The retry's result has the retry's class |
| A file or a run found by id got a later class, if methods only passed an object on | Such an object counted by its class's name | It counts whole |
| `RecursionError` for about a hundred objects linked through sets or keys, or through a closure's list (a regression) | The hash recursed along links | It keeps a stack, and gives the same digests. What lies behind a set is walked breadth first, so the set's order doesn't matter |
| `from_jax` refused a model that names a `jax.random.key` (`model_with_a_random_key_cannot_be_imported`, a regression) | The key's data were read while JAX was tracing | They are read eagerly (`test_a_model_may_name_a_random_key`, in `tests/frameworks`) |

`graph_identity` is a new optional field of a submission. The command line doesn't send it, so at first a key from Python was refused there, and the reverse. An independent tester (a model) showed that regression with `key_differs_between_python_and_cli`.
Now half of a submission's fingerprint goes by the graph's bytes and half by its identity, and either may match (`test_a_key_holds_between_python_and_the_command_line`). Without an identity it is the one that 0.2.0 stored. A match now rests on 128 bits, among the submissions of one user's key.
Sets of a user's objects have new digests, so a model whose static parts hold one must be imported again.
