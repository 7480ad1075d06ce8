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

## Names and cells that differ in number

An independent tester (a model) broke the fixes above. Each of these silently gave wrong numbers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An empty cell in each row gave an input its neighbour's values, merged two columns, or made the index data | The header passed for a title, or the index filled the count | Where single spaces or flush ends show each cell's name, a gap is refused if rows differ in it, it is the wanted column, or it keeps the index. A vector whose name is in a padded header is never read by position |
| A later timestamp, or `1 234.5`, shifted the names | A spare cell was always taken for the index | Unless the layout shows an index, it is refused where a later cell may have a space, or the first name is flush with the first cell |
| `x` got the second column under `X id` | The check wanted the exact case and two spaces | It wants neither |
| `R$1,234.50`, `$1,234,567.50` and `1,234.5` above `2,789.2` lost digits | Only known signs, one comma and an indented header counted | Any comma before a digit counts in a printed table, and a counting index must not read as thousands |
| A title hid the names in `# x y`, and a printed pivot table's index was data | A title passed for a header, and an index's name for a title | Both are refused |

Rows that end in `""` passed for titles, and are read again. The advice for a first row of `0,1,2` now says that a shape makes it data.

- **Tests.** `test_an_input_never_gets_its_neighbours_cells` and the two after it.
- **Cost.** Up to three more passes over a table with spaces. A differential fuzz of 23,412 files found no new wrong value. It had 51 files with a reading that was right and is now refused, and 101 wrong readings that now are.
- **Tried.** Refusing every name above a gap also refused 83 of 11,585 files with an empty column, whose other columns were read rightly, and would catch titles that have as many spaces as the rows.
- **Left.** Each pair has the same bytes, so one of its files is misread or refused:

| Bytes | One writer | Another | Outcome |
| --- | --- | --- | --- |
| `x y z` above `1.5 10.5 ` | `to_csv(sep=" ", index=False)` with an empty column | A title of three words, and a space after each number | Two columns |
| `var   x     y` above `0   1.5  10.5` | `to_string()` with `columns.name` | `printf` with a first column that is flush left | Three columns |
| `x y` above `1 1.5 10.5` | R's `write.table(quote=FALSE)` | Two names, and a third column with none | Refused by name |
| ` x y` above `1.5  10.5` | Two spaces between numbers | `to_csv(sep=" ")` with an index of floats and no `x` | Refused |

A typed header that happens to be as wide as the rows is refused too if its names stray over other cells. No fix was tried for that, or for gaps under names that aren't flush right.
`test_table_with_spaces_and_no_shape_has_the_frames_columns` and `test_sound_table_with_spaces_gives_its_columns_by_name` are expected to fail.

## Units, notes and wide tables

An independent tester (a model) tried the fixes above. The first four rows are bugs that those fixes brought, and the rest are earlier wrong values.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `read_columns` took 96 s for 16,000 columns between spaces | Each column searched all later cells, and each step the whole line | One search for each row |
| One column named `Price (EUR)` or `x [m]` was refused for that input | The unit passed for a second name | A name and a last word in brackets are one name, above a single column or flush with the last |
| An aligned log with a timestamp and a column of words was refused | A later word might have been half of a cell | Not if each later name starts above its cell |
| A Fortran matrix was refused though its shape was given | A padded number ended before its name, as an index does | An indented column of reals is no index there |
| With `°C` in Latin-1, `x` got the index | The byte had no width | Only a byte that continues a character of UTF-8 has none |
| `1.25,10.5,run 1` under `# x,y,name` was cut at its space | Only a header that was no comment counted | A comment with no spaces and as many commas counts |
| `x` got the second column under `x,y` above `0 10.5` | The header seemed to lack an index's name | Refused |
| `s` got the time under `t,s` and `s,m` | The last header gave the names | Refused, unless spaces are the delimiter |
| `x` got the index under `x [mm]  z [mm]  time` | `x` stood between the index and its cell | Refused if its unit is flush with the next cell |
| Under `Measured data, sensor A`, a first column that counts up was dropped, which 0.2.0 kept | The title passed for a header without the index's name | Refused with no shape, if only that line has a space after a comma |
| A first row with a note was left out | It passed for a title | Refused with no shape, as it was with one |

- **Tests.** `test_units_and_words_leave_a_column_its_numbers` and the six after it.
- **Cost.** A differential fuzz of about 55,000 files found no new wrong value. In the 48,000 that 0.2.0 read too, none is wrong where it was right. One right reading is now refused: R's unquoted `x value` above row numbers and tabs, which has the bytes of two names.
- **Left,** with tests that are expected to fail in `tests/known_issues/test_numpy_and_scipy.py`. No fix was tried for these:

| Case | Outcome | Why it stays |
| --- | --- | --- |
| A row of units between spaces or in comments | Wrong column | The rule above would refuse a title such as `Values of x` above `x y z` |
| `# x y` above `10,7` | Decimal commas | `# x values` above decimal commas has the same form |
| An empty cell under names that are flush left, beside a cell with a space | Wrong column | The counts of names and cells agree |
| `x values` above ` 1.5`, or a title with a word that is flush with the numbers | Refused | A frame with an empty column has the same form |
| Two adjacent columns of words in `to_csv(sep=" ")` | Refused by name | A timestamp has the same form |
| Fortran's padded first column, by name | Refused | An index of floats beside an empty column is aligned so too |
| Rows that end in a delimiter, under a header that doesn't | Refused, now with a remedy | R's row names beside an empty last column have the same bytes |
