# PyTorch state was missed unless it was a module's number or tensor

- **Found by** an independent tester (a model), with `torch_counter_that_is_no_python_number_of_a_module` and `torch_state_in_a_class_is_missed_and_spoiled`.
- **Symptom.** Every run was a first call, and the import left a fake tensor in a class.
- **Cause.** Only a module's `int` and `float` were aged. Classes, slots, defaults, functions' attributes and Python modules weren't searched.
- **Fix.** `Reach` searches those too. Any changed value without tensors is aged, in any holder, as are small arrays and counters that change in place. A container that each call shortens is state. If the calls leave traces outside modules, one more export must give the first program.
- **Test.** `tests/frameworks/test_torch_kept_values.py`.
- **Cost.** One more export for such a model. Its counters outside modules advance during the import.

Restoring those would undo other threads' changes. Objects of the standard library, such as queues, aren't aged for the same reason.

The first fix refused a running mean and a histogram (`torch_harmless_statistics_are_refused`), so an aged value now takes all arithmetic. It also refused [a counter that only times a message](torch_counts_of_calls.md).
