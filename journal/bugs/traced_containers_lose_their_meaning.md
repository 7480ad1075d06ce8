# Three containers gave other values when traced

**Found by** an independent tester (a model), with `traced_containers_lose_their_meaning`. The tests are the last five in `tests/python/test_result_classes.py`.

| Showed as | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A run's `OrderedDict` in another order was iterated in the traced one | Only imports noted the order | `ls.trace` notes it too, and a run refuses another | So does a function that only looks keys up. A plain dict still stands for it |
| An attribute of a named tuple's or list's instance gave way to its class's | The function gets a copy without the instance's attributes | Such an override is refused when tracing, and by a run of a graph that was traced with a record | None |

An independent tester (a model) found gaps and regressions in those fixes, with `gaps_in_the_new_checks` and `newly_refused_programs`.

| Showed as | Cause | Fix | Cost |
| --- | --- | --- | --- |
| An `OrderedDict` took the order of a traced plain dict, and a sweep refused part of one | Only a traced `OrderedDict` was noted, by a hash of all its keys | The note is gone. Keys must follow the order of the graph's inputs | A function that only looks keys up refuses another order too. Telling that would take a subclass of `dict`, which JAX's trees treat as a leaf |
| A run's list overrode its class's attribute unnoticed | Only records were noted | So are subclasses of lists and tuples | A run refuses another subclass |
| A registered list's Equinox modules had their options traced, and a `DataFrame` in a registered mapping was static | The outermost tree decided which leaves are data | Each item of a list or mapping decides, as in a plain one (`tests/frameworks/test_jax_registered_containers.py`) | None |

## pandas

A `Series` or `DataFrame` reached the function as a plain array, so `df - df.mean()`, `s.std()`, `s[0]` and `s[1:] - s[:-1]` had NumPy's values.

- **Fix.** `_pandas.py` has an array that keeps the labels through the user's operators, methods, NumPy calls, loops and branches. A reduction is tried on a 3 by 4 sample in the installed pandas, which shows its axis, its `ddof` and whether it skips NaN. Subscripts and operands that go by labels are refused.
- **Tests.** The six before `test_an_error_inside_pandas_names_the_users_line` in `tests/frameworks/test_conversion.py`, with pandas 1.5 and 3.0.
- **Cost.** A reduction of floats that skips NaN in pandas also checks its operand. A loop whose state gains labels is traced twice. A function that was written for NumPy's `df.mean()` now gets pandas'.
  A result that was right only since a difference vanished later, as in `(s + shuffled).sum()`, is refused.
- **Failed attempt.** Refusing the reductions whose defaults differ stopped `df.sum().sum()` and `df.max().max()`, which were right.
- **Limit.** Labels are those of the trace. A run's inputs are read by position, as the manual says.

### Loops and branches

An independent tester (a model) found with `loop_keeps_pandas_labels` that `X / X.sum()` divided by each column's sum after a loop of `A @ X` that began with a `DataFrame`. That was a regression.

- **Cause.** A state or result that had labels on only one side counted as labelled. A pandas object that the function closed over lost its labels there.
- **Fix.** Such an array is in doubt, as is what is computed from it, and a reduction whose defaults differ is refused. A loop with constant bounds gives what its body gives, or its start if it has no step.
- **Tests.** `test_labels_come_and_go_in_loops_and_branches` and the two after it. `test_labels_last_through_loops_and_branches` took `std()` of a branch with one plain arm, and now has labels in both.
- **Cost.** After a `while_loop` or `cond` that changes the kind, `std()` needs `ls.asarray` or `ddof`, even if every run goes the same way. A loop whose state loses labels is traced twice.

### `clip` and bits

The same tester found with `small_pandas_and_table_slips` that `s.clip(0, cap)` gave NaN for a NaN in `cap`, which pandas ignores, and that `bools | integers` gave integers for pandas' bools. pandas also swaps crossed scalar bounds. A run now checks all three (`test_a_run_fails_where_pandas_clips_or_joins_bits_otherwise`).

**Still open,** with no fix tried: `s[k + 1] * t[k + 1]` is refused, since computed keys are compared by their nodes (`test_series_that_are_picked_by_a_key_computed_twice_are_refused`, expected to fail).
