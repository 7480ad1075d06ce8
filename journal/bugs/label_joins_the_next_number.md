# A label joined the number after it

**Found by** an independent tester (a model). Script: `label_joins_the_next_number`.

**How it showed.** In a plain CSV, `a,run 1,12` fed 1.12 for 12.

**Cause.** Cut at its space, the row looked more numeric than cut at its commas, and the header counted for nothing.

**Fix.** A delimiter that gives a header as many cells as the rows comes first. Reading the code for this also showed that a named first column of `$5` or `12%` was dropped as an index of words. That now needs a shape.

**Test.** `test_a_label_that_ends_in_a_number_never_joins_the_next_cell`, and a case of `test_a_bad_or_ambiguous_file_names_the_cause`.

**Cost.** None known.
