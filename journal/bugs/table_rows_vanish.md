# Tables lost rows

**Found by** an independent tester (a model). Script: `table_rows_vanish`.

**How it showed.** A first or last row of missing values disappeared, and so did a row that began with `#NV` or `#1`.

**Cause.** Any line with a word and no number was one more header, empty last rows were padding, and any `#` outside a short list began a comment.

**Fix.** A line below the header that holds a number or a missing value is data. A second header, and empty cells for a first or last row, need a shape to count the rows against. A header needs a letter. A `#` line is refused if it has no space after the mark, is as wide as the table, and starts with a spreadsheet's error in any language or among labels.

**Test.** `tests/python/test_files.py` has each case, and `test_written_tables.py` reads back what pandas and `savetxt` write in five locales.

**Cost.** With no shape, a row of units or a spreadsheet's empty last rows must be deleted. One case of `test_every_spelling_of_one_table` ended in such a row, and moved to the tests that give a shape.

**The first fix fell short.** A second tester's `rows_with_a_hash_still_vanish` showed that it went by spelling: `#N/A N/A`, which 0.2.0 refused, was skipped, and so were `#####` and a label `# of obs`. Below the header, the line's width and its other cells now decide. A row that is commented out still passes, unless the table has labels.

A third tester's `error_row_with_words_vanishes` showed that `#N/A,south` still went, for want of a number. Below the header, a spreadsheet's error now always starts a row. Their `header_of_years_becomes_a_row` came from dropping labels with no header, which needs a shape again.
