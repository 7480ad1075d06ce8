# Numbers from `item()` didn't act as Python's

- **Found by** a model, while it mended other bugs of the importer.
- **Symptom.** `v - v` was 0 and `v == v` held for NaN, `isinstance(k, int)` was false, and `k ** 70` wrapped. `x[True, i]` took `True` for a position.
- **Cause.** An export has symbols for them, which it simplifies as real numbers.
- **Fix.** An operation that would lose a symbol is computed on tensors, or checked in the run. Products and powers of integers are checked, and that index is refused.
- **Test.** `test_a_run_fails_where_pythons_numbers_would_differ` and the cases of numbers, in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** A check for each such product.

**Still open:** `type(x)` shows a fake tensor, and an `isinstance` around the very first `item()` sees a symbol. `tests/frameworks/test_torch_known_issues.py` has both.
