# The state of a sparse transpose goes by columns

- **Found by** an independent tester (a model). Script: `state_of_sparse_transpose_goes_by_columns.py`, which still exits 1.
- **How it showed.** `run.state` gave a transpose's entries column by column, and more elements than a sum has entries. The manual said "its entries, row by row".
- **Cause.** A loop carries the entries as products read them, and a checkpoint holds no pattern.
- **Not mended in the code.** The manual now says what comes, and how to get a transpose's own rows. The client has no pattern to reorder by. Carrying the other order would permute the entries twice in each iteration, and a sum's count isn't known until the run. Neither was tried.
- **Test,** expected to fail: `test_state_of_sparse_transpose_goes_by_columns`, in `tests/known_issues/test_numpy_and_scipy.py`.
