# A formatted first column was dropped, and its neighbour fed the run

**Found by** an independent tester (a model). Script: `formatted_first_column_feeds_its_neighbour`.

**How it showed.** In a table `y,n` with `$1.50` or `1,234.50` under `y`, the input `y` got the column `n`.

**Cause.** Whatever wasn't a plain number was a label, so the column went as an index. What was left had the right shape, and names were looked at only if it hadn't.

**Fix.** Numbers with units or separators are no labels, and a vector takes the column of its name whenever there is one.

**Test.** `test_a_column_that_cant_be_read_never_gives_way_to_its_neighbour`.

**Cost.** An index such as `1a`, `2b` is dropped only if its header is empty.

**A first try** refused such a column only where no shape was known, and so missed every graph's input.

**The second** took `Образец 1` and `1-Jan` for numbers with units, and dropped labels where there was no header and no shape (`labels_with_a_digit_are_refused`, `headerless_first_column_vanishes`, by a third tester). The pattern now spells out signs, currencies and groups, and a table with no header needs a shape again. Forms such as `5kg` are in [unreadable_cells_pass_for_labels.md](unreadable_cells_pass_for_labels.md).
