# `lobpcg` passes wrong eigenvalues of a layered bar

- **Found by** an independent tester (a model). Script: lobpcg_passes_layered_eigenvalues.py.
- **Shows as** a least eigenvalue 2.6 to 8 times too large, in `float32`, for layers of conductivity 1 and 10,000.
- **Cause.** `_within` accepts the rounding floor even where that is far above the eigenvalue and the gap.
- **Open: not tried yet.**
- **Test,** expected to fail: `test_lobpcg_passes_layered_eigenvalues`, in `tests/known_issues/test_numpy_and_scipy.py`.
