# Sparse values went by the traced format

- **Found by** an independent tester (a model). Scripts: `graph_traced_with_coo_misreads_repeats.py`, `sparse_repeats_differ_from_scipy.py`, `dia_and_bsr_entries_differ_from_scipy.py`. A sum's order was seen without a script.
- **How it showed.** A graph traced with COO took `abs` of each repeat of a later CSR matrix. `nnz` and a sum's order were the traced matrix's. Repeats differed from SciPy in `astype`, times an infinity, and after `abs(A)`, which sorts `A` itself.
  A DIA matrix's `nnz` left out its zeros, so an equal one was refused. A BSR matrix's `data` was that of its CSR form.
- **Cause.** Every matrix becomes compressed rows, and the graph kept no record of what else the program had relied on.
- **Fix.** `_sparse/origin.py` notes that in the graph, only when the program asks for such a value. Python and the file reader refuse a matrix that doesn't fit the notes. COO is no longer assumed to be merged.
  Where SciPy's releases differ, or it reorders in place, a check fails the run unless that makes no difference. A traced DIA matrix's zeros become spare room, and a later one keeps its zeros if the graph needs them.
- **Test.** `tests/python/test_sparse_formats.py` traces 44 expressions with each of 16 matrices and runs each with all 16. It was run with SciPy 1.10 and 1.17.
- **Cost.** The notes are more entries in the graph file's list of sparse arguments, which earlier builds ignore. Saved graphs have none, and must be traced again.
  `abs` and `power` of a COO argument now sort once, as for CSR. So does `astype` to integers, or from bools and small integers. `A.data` of a BSR or DIA matrix needs `tocsr()`.
- **Not chosen.** Keeping COO's repeats would make products slower, and part graphs from the Matrix Market files that they were traced with. Giving the sorted order after `abs(A)` would silently change programs that pass `with_data` their own order.
- **Limit.** An infinity times a repeated entry of two signs fails the run only if the traced matrix had such an entry. [The rest, and a DIA matrix's zeros,](remaining_differences_from_numpy_and_scipy.md) are partly open.
- **Further finds,** by an independent tester (a model), tested in the same file. In `scaled_sparse_lists_other_entries`, SciPy 1.10's `multiply` by a number goes through `tocsr`; the release is now probed, as for arrays.
  In `sparse_update_misses_its_alias`, LIL's `+=` and a CSC matrix's `T.tocsr()` share memory in SciPy; the old name is now refused.
  In `dia_keeps_entries_that_became_zero`, SciPy drops entries that the program made zero; a run that lists them now fails, if the traced matrix was DIA.
  In `dia_transpose_lists_another_order`, a second `tocsr()` lifted the refusal to list a DIA matrix's transpose; the refusal now outlasts it (`test_one_more_tocsr_lists_scipys_entries_or_is_refused`).
- **LIL and DOK.** SciPy truncates `/`, `*=` and LIL's `+=` for integers, so those are refused. A run refuses a format in which SciPy would have changed an array that the program reads later, through `+=` or an uncopied `tocsr()`.
  A LIL matrix times 0 has no entries, so listing them fails the run. A graph that lists the entries after a traced factor takes LIL and DIA matrices only if it was traced with one (`test_what_only_some_formats_truncate_share_or_drop`).
  With 50 programs, 6 formats traced and run in all pairs, and SciPy 1.10 and 1.17, 684 and 1,072 answers differed from SciPy's before, and none does now.
