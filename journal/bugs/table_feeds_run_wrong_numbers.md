# Tables of the right shape gave other numbers

**Found by** an independent tester (a model). Script: `table_feeds_run_wrong_numbers`.

**How it showed.** 1.234 was read for 1234 beside a column with decimal commas, two columns of integers were joined into decimals, R's names shifted by one, and integers from 2^63 on were rounded.

**Cause.** Separators were judged by one column alone. `savetxt`'s header wasn't asked before joining. An empty last column passed for a spare delimiter. Only integers that fit `int64` were compared with their `float64`.

**Fix.** `arrays/separators.cpp` judges a doubtful mark by every number in the table, and by a column that has both 12.500 and 987. Named columns are never joined. A row that may end in a spare delimiter or start with a row's name is refused. An integer of any length must print back as its digits.

**Test.** `tests/python/test_files.py` has each case, and `test_written_tables.py` reads back what pandas and `savetxt` write in five locales.

**Cost.** A file is refused if only its rows end in a delimiter and its first column counts up.

**Found on the way.** The new property test showed that `2.434;408,25` over `257;1.802,75` was cut at its commas, with the rest dropped as a label. A label may no longer hold another delimiter.

**What can't be told.** A header with one name over `2,15355` is a column with a decimal comma, and also what pandas writes for one column with `index_label=False`. Given a vector's shape, it is read as the first, as documented, unless the first cells count up.
