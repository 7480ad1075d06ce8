# A printed table's index passed for data

- **Found by** an independent tester (a model). Scripts: `to_string_shifts_names_by_one.py`, `to_string_index_becomes_a_column.py` and `plain_to_string_is_now_refused.py`.
- **How it showed.** In the text of pandas' `to_string()`, a name such as `wind speed` fed each input the column to its left. With no shape, a named index or the numbers of labels such as `run 1` became a first column. Release 0.2.0 has both.
  And the plain form, which it read by name, was refused.
- **Cause.** Cut at spaces, a header was judged by its count of words alone.
- **Fix.** Where the names end flush right with their columns, the cells under the header's leading blanks are labels. One such column is a marked index. Otherwise the names aren't used, and only a shape can tell which columns are data.
- **Test.** `test_printed_frames_are_never_misread`.
- **Cost.** 16 bytes a row while a table is read.

## Cells that were cut in the wrong places

The same tester's `to_string_loses_its_thousands.py` and `to_string_shifts_names_by_one.py` showed the first three. A differential fuzz showed the next three.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A last column of `1,234.50` gave 234.5 | The comma won as the delimiter, and `0  1` was a label | Lines whose only comma may group thousands are refused, unless a header has commas |
| Cells such as `run 1`, or empty ones, shifted a printed table's names | The counts of words happened to fit | Where all lines are padded to one width, a name that reaches over another cell is refused |
| An empty column of `to_csv(sep=" ")` fed an input the index | Several spaces count as one | It is refused if single spaces give every line the same number of cells, under an empty first name |
| A column of `""` did the same | Every empty cell between spaces was dropped | A quoted one stays |
| With `justify="left"`, the first of two names got the second column | Its cells passed for an index | It is refused |
| Two levels of index from `to_csv(sep=" ")` were data | The header passed for a title | It needs a shape |
| Columns by name from `to_csv(sep=" ")` with its index were refused (a regression) | The header might be a title | Where a column is asked for, its empty first name marks an index that counts up or holds words |

- **Tests.** `test_table_with_spaces_is_never_cut_in_the_wrong_places` and the four after it.
- **Cost.** One more pass over a printed table. Some files that were read rightly are refused. Nearly all have an empty column, or unquoted spaces in names or cells.
  The others have the bytes of such a file, as ` x y` above `1 2 ` does, or `run 1,234.5` with no header.
- **What can't be told.** `to_csv(sep=" ", index_label=False)` with an empty last column writes `x note` above `0 1.5 `. So does a program that prints two columns with a space after each number, which is ordinary and must be read.
  With other delimiters that file is refused if its index is quoted, counts up or holds words. Likewise `x wind speed` above `0 1.5 7` is three columns, or two and an index.
  `test_header_without_the_indexs_name_passes_for_one_with_it` is expected to fail.
