# A result took the class of a later trace

- **Found by** an independent tester (a model), with `result_takes_a_later_class`.
- **Symptom.** Of two dataclasses from one factory, the first graph's result had the second, so its methods gave the other model's values.
- **Cause.** Classes were remembered by module, name and fields, and the last one won.
- **Fix.** A graph holds the classes that it was traced with, and hands them to its runs, for results and loop states. For a graph from a file or a run found by id, a class that its name doesn't lead to is matched by a fingerprint of its code and closures (`_fingerprint.py`).
- **Test.** `tests/python/test_result_classes.py`.
- **Cost.** The structure's JSON has a new optional key. A graph file of an earlier release gives a plain record in place of a class that a function defines.
- **Not taken.** Numbering the classes would make a graph's bytes depend on what the process traced before, and so break retries with a key.
