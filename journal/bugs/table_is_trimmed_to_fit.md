# Tables were trimmed to fit

**Found by** an independent tester (a model). Script: `table_is_trimmed_to_fit`.

**How it showed.** A grid of n + 1 points that began at 0 fed an input of n, without its first point.

**Cause.** `Table::fit` dropped a first row or column that counted up, if that gave the wanted shape. It was documented.

**Fix.** `Table::fit` is gone. Only what the file marks as an index is dropped.

**Test.** `test_a_bad_or_ambiguous_file_names_the_cause`, to which two cases moved that had asked for the trimming.

**Cost.** Files with `0,1,2` for a header, or with a named or unheaded counter, are refused. The changelog has the upgrade step.
