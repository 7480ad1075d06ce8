# Three containers gave other values when traced (partly open)

**Found by** an independent tester (a model), with `traced_containers_lose_their_meaning`. The tests are the last two in `tests/python/test_result_classes.py`.

| Showed as | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A run's `OrderedDict` in another order was iterated in the traced one | Only imports noted the order | `ls.trace` notes it too, and a run refuses another | So does a function that only looks keys up. A plain dict still stands for it |
| An attribute of a named tuple's or list's instance gave way to its class's | The function gets a copy without the instance's attributes | Such an override is refused when tracing, and by a run of a graph that was traced with a record | None |

**Still open:** a pandas argument has NumPy's methods (`test_a_table_has_an_arrays_methods`, expected to fail). No fix was tried. The manual takes such arguments by position, so they can't be refused whole; a mark like that of `_matrix_class.py` could refuse just the methods that differ.
