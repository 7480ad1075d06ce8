# A label joined the number after it

**Found by** an independent tester (a model). Script: `label_joins_the_next_number`.

**How it showed.** In a plain CSV, `a,run 1,12` fed 1.12 for 12.

**Cause.** Cut at its space, the row looked more numeric than cut at its commas, and the header counted for nothing.

**Fix.** A delimiter that gives a header as many cells as the rows comes first.

**Test.** `test_a_label_that_ends_in_a_number_never_joins_the_next_cell`.

**Cost.** None known.
