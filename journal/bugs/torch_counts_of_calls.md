# A count of calls was missed in a list's length, and refused where it only timed a message

- **Found by** an independent tester (a model), with `torch_history_list_is_taken_for_a_log` and `torch_harmless_statistics_are_refused`. These are the cases that their first fixes left.
- **Symptom.** A program with `len(past) == 7` was imported, and every run was a first call. One with `if calls % 100 == 0: print(...)` was refused, which was a regression.
- **Cause.** The import tried one great length of a growing list. It took every branch on a changing number for a read.
- **Fix.** In that late call, `len` of such a list gives a number that records what it is compared with. The program is exported again at each length where an answer turns, up to 100,000, and must compute the same. A changing number may decide an `if` whose source assigns nothing, and calls only `print`, `logging` and a few pure functions.
- **Test.** `tests/frameworks/test_torch_counts.py`.
- **Cost.** One or two more exports for each comparison, at the import only. They run that branch on fake tensors. A program with over 64 such lengths is refused.

Refusing every `len` would refuse a log that empties itself when it is full. Trying a counter's branches both ways would run code that may save files, so the source is read instead. A branch that logs through the user's own function is therefore still refused.

## Lengths that were scaled, looked up or counted

An independent tester (a model) then showed, with `torch_length_in_a_set_is_missed`, that `len(log) in {30, 60}` and `len(log) * 32 == 960` were still accepted.

[`lengths.py`](../alternatives/torch_lengths.py) then followed products and quotients. Where a length is hashed or converted, or the code may read the whole list, it tries the 12 smallest whole numbers above 2 that this code has at hand. That costs up to 24 more exports. Refusing every such read would refuse a running mean of durations.

The first fix had a regression: a branch that printed a summary of the list at one length met unusable entries, and was refused. A branch that only prints is now skipped, and the entries can be read in the others.

That left lengths that were computed, or beyond those 12, so [logs became write-only](torch_limits_of_the_search.md). `test_torch_known_issues.py` has the case of a logging function.
