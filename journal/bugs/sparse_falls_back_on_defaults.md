# A sparse matrix fell back on Python's and NumPy's defaults

- **Found by** an independent tester (a model). Scripts: `sparse_comparison_is_python_bool.py`, `np_transpose_of_sparse_is_ignored.py`.
- **How it showed.** `B != 0` was `True`, so it masked nothing. `np.transpose(A)` was `A`, and `np.size(A)` 1.
- **Cause.** `SparseMatrix` had no comparisons, `__array__` or `__array_function__`, so it counted as one opaque object.
- **Fix.** `_sparse/protocols.py` answers every protocol: with the matrix's own attribute or operator where there is one, and otherwise with `ls.Invalid`.
  SciPy 1.10 also answers `own_matrix == traced` with `False`, and asks the traced value only for its class. That question now raises, for arrays too.
- **Test.** `tests/python/test_sparse_protocols.py`: every operator with ten kinds of operand on each side, and every function that NumPy dispatches.
- **Cost.** `if A:` now raises, as in SciPy; write `if A is not None:`. An `isinstance` that misses on a traced array takes a Python call.
- **Regression.** An independent tester (a model) saw that `np.size(A, 0)` was refused. It gives that axis's size again.
