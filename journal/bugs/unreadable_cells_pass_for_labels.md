# Two ways in which a table still loses cells (open)

**Found by** independent testers (models), with no scripts.

**How it shows.** Read as a matrix with no shape, a named first column that is wholly of one unreadable form, such as `5kg`, is dropped as an index. In a single column, an empty cell is a blank line, and is skipped.

**Tried.** Refusing every label that starts with a digit refused ordinary indices such as `1-Jan` and `2p`. Nothing was tried for blank lines, which the manual promises to skip. With a shape, both files are refused.

**Tests.** `test_named_first_column_of_unreadable_numbers_is_dropped` and `test_empty_cell_of_a_single_column_passes_for_a_blank_line`, expected to fail.
