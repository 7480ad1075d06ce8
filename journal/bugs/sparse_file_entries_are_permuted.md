# A sparse file's entries were permuted

**Found by** an independent tester (a model). Script: `sparse_file_entries_are_permuted`.

**How it showed.** A graph that multiplies a CSR matrix's `data` by a vector took a CSC or COO file, sorted it, and gave other values than SciPy. Python refused the same matrix.

**Cause.** `sparse_inputs` never read the graph's `order_matters`.

**Fix.** Such a graph refuses a file in another order, or with repeats.

**Test.** `test_a_file_in_another_order_than_the_graph_takes_is_refused`.

**Cost.** None.
