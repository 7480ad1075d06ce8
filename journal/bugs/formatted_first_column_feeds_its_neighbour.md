# A formatted first column was dropped, and its neighbour fed the run

**Found by** an independent tester (a model). Script: `formatted_first_column_feeds_its_neighbour`.

**How it showed.** In a table `y,n` with `$1.50` or `1,234.50` under `y`, the input `y` got the column `n`.

**Cause.** Whatever wasn't a plain number was a label, so the column went as an index. What was left had the right shape, and names were looked at only if it hadn't.

**Fix.** Numbers with units or separators are no labels, and a vector takes the column of its name whenever there is one.

**Test.** `test_a_column_that_cant_be_read_never_gives_way_to_its_neighbour`.

**Cost.** An index such as `1a`, `2b` is dropped only if its header is empty.

**A first try** refused such a column only where no shape was known, and so missed every graph's input.
