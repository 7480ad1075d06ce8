# A DIA matrix keeps entries that became zero

- **Found by** an independent tester (a model). Script: dia_keeps_entries_that_became_zero.py.
- **Shows as** other `nnz`, `data` and indices than SciPy's. Products are right.
- **Cause.** `tocsr` drops only the zeros that the argument came with.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_dia_keeps_entries_that_became_zero`, in `tests/known_issues/test_numpy_and_scipy.py`.
