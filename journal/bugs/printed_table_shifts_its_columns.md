# A printed table's index passed for data

- **Found by** an independent tester (a model). Scripts: `to_string_shifts_names_by_one.py`, `to_string_index_becomes_a_column.py` and `plain_to_string_is_now_refused.py`.
- **How it showed.** In the text of pandas' `to_string()`, a name such as `wind speed` fed each input the column to its left. With no shape, a named index or the numbers of labels such as `run 1` became a first column. Release 0.2.0 has both.
  And the plain form, which it read by name, was refused.
- **Cause.** Cut at spaces, a header was judged by its count of words alone.
- **Fix.** Where the names end flush right with their columns, the cells under the header's leading blanks are labels. One such column is a marked index. Otherwise the names aren't used, and only a shape can tell which columns are data.
- **Test.** `test_printed_frames_are_never_misread`.
- **Cost.** 16 bytes a row while a table is read.
- **Left, with no fix tried.** A last column of values like `1,234.50` is cut at its commas (`to_string_loses_its_thousands.py`). Names still shift where the last cells have a space or are empty.
  `test_table_with_spaces_is_cut_in_the_wrong_places` is expected to fail. The index of `to_csv(sep=" ")` is still refused where columns are taken by name.
