# An empty named tuple made a result unreadable

- **Found by** an independent tester (a model), with `empty_named_tuple_makes_result_unreadable`.
- **Symptom.** A result or state that held a named tuple without fields, such as Optax's `EmptyState`, raised `Invalid` in a process that had the class but hadn't traced it.
- **Cause.** Its empty `_fields` was taken to mean that the class is a dataclass.
- **Fix.** The class's kind decides.
- **Test.** `test_a_record_without_fields_is_found_by_its_name`, in `tests/python/test_result_classes.py`.
