# The state of a sparse transpose went by columns

- **Found by** an independent tester (a model). Script: `state_of_sparse_transpose_goes_by_columns.py`.
- **How it showed.** `run.state` gave a transpose's entries column by column, and more elements than a sum has entries. The manual said "its entries, row by row".
- **Cause.** A loop carries the entries as products read them, and a checkpoint holds no pattern.
- **Fix.** Such a loop also passes on the `indptr` and `indices` that its pattern is made of. Nothing reads them, so they are pruned, but a state gives passed-on inputs and constants as they were submitted.
  The client orders and trims the entries by them (`_sparse/carried.py`). If the program computes the indices itself, the entries are `None`, and `missing` says why.
- **Test.** `test_a_sparse_state_comes_row_by_row` in `tests/cluster/test_values.py`.
- **Cost.** None in a run. `run.state` downloads the patterns too. The command line and the HTTP API list them, and leave the entries as they are stored.
- **Not chosen.** Carrying the other order would permute the entries twice in each iteration, and a sum's count isn't known until the run.
- **Still open** for computed indices: a checkpoint would have to hold them, though no iteration reads them (`test_state_lacks_a_transpose_whose_indices_are_computed`, expected to fail).
