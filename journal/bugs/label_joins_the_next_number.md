# A label joined the number after it

**Found by** an independent tester (a model). Script: `label_joins_the_next_number`.

**How it showed.** In a plain CSV, `a,run 1,12` fed 1.12 for 12.

**Cause.** Cut at its space, the row looked more numeric than cut at its commas, and the header counted for nothing.

**Fix.** A delimiter that gives a header as many cells as the rows comes first.

**Test.** `test_a_label_that_ends_in_a_number_never_joins_the_next_cell`.

**Cost.** `TP53|7157,12` under `gene,y` is refused, since the header could be a title.

**The first fix cut decimals.** It let any header's fit win, so a title with one comma turned `01.01.2024;61,5` into 5 (`title_with_a_comma_cuts_decimals`, by a third tester). Commas no longer take over from tabs or semicolons that give numbers.

The same tester's `spaces_and_decimal_commas_give_decimals` read `Anna 61,5` under `name weight` as 5, as 0.2.0 did. Where spaces fit the header and commas don't, the table is now refused.
