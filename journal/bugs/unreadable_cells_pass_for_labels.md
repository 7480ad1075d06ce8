# Two more ways in which a table lost cells

**Found by** independent testers (models), with no scripts.

**How it showed.** Read as a matrix with no shape, a named first column such as `5kg`, `7kg` was dropped as an index. In a single column, an empty cell is a blank line, and was skipped.

**Cause.** Only numbers with a currency, or with a space before their unit, were told from labels. Blank lines were gone before the table's width was known.

**Fix.** With no shape, a first column of which most cells are a number and a unit is data, and so an error. Dates, hours, ordinals and mixed single letters, as in `1a`, `1b`, stay labels.
A blank line among the rows of a single column, or under its header, needs a shape. Those beside a comment, or after every line, don't.

**Tests.** `test_a_first_column_of_quantities_is_no_index`, `test_labels_may_start_with_a_digit`, `test_blank_lines_that_are_no_cells` and three cases of `test_a_bad_or_ambiguous_file_names_the_cause`, in `tests/python/test_files.py`.

**Cost.** An index such as `1h`, `24h` needs an empty header or a shape. So does a title that a blank line parts from a single column with no header.

**Tried first.** Refusing every label that starts with a digit refused ordinary indices such as `1-Jan` and `2p`.

**Limit.** An empty last cell can't be told from the blank lines that end many files. A shape counts it.
