# A table's index was read as data

**Found by** an independent tester (a model). Script: `table_index_read_as_data`.

**How it showed.** R's and pandas' names of rows became a first column, and one column with decimal commas became two.

**Cause.** A header with one name too few was taken for a title unless the rows counted up and the delimiter wasn't a comma.

**Fix.** Such a header marks an index with any delimiter, if it can't be a title and the first column counts up. Otherwise a header of another width needs a shape, unless it can only be a title. Two unnamed columns are refused.

**Test.** `tests/python/test_files.py` has each case, and `test_written_tables.py` reads back what pandas and `savetxt` write in five locales.

**Cost.** An unquoted header that lacks a name, with spaces between cells, is refused, since it may be a title.

**What can't be told.** One name over three or more columns is a title, and also pandas' text for one column under two levels of index with `index_label=False`. It is read as a title.

**The first fix refused too much,** as a second tester's `ordinary_tables_are_now_refused` showed: labels with `|` or `;`, an index of words with no header, and, even with a shape, a space-separated header that lacks a name and pandas' line for an index's name. All are read again.

**A header of column numbers can't always be told.** These pairs write the same bytes, as was checked with pandas and NumPy:

| With a header | Without |
| --- | --- |
| `pd.Series([7, 4]).to_csv(index=False)` | `np.savetxt(file, [0, 7, 4], fmt="%d")` |
| `pd.DataFrame([[5, 6, 7]]).to_csv(index=False, sep=" ")` | `np.savetxt(file, [[0, 1, 2], [5, 6, 7]], fmt="%d")` |
| `pd.DataFrame([[15, 16]]).to_string(index=False)`, and a newline | `np.savetxt(file, [[0, 1], [15, 16]], fmt="%2d")` |
| `pd.DataFrame({0: [1], 1: [2.5]}).to_csv(index=False, sep=" ")` | `np.savetxt(file, [[0, 1], [1, 2.5]], fmt="%g")` |
| The second with commas or tabs, after the line `# a,b` or its like with a tab | `np.savetxt` with that `delimiter` and `header` |

A reader sees only the bytes, so it gives both files of a pair the same table, or refuses both. The right-hand files are ordinary, and must be read: every `indptr`, every list of classes that starts with 0, and a mesh whose first triangle is `0 1 2`.
So no reader is right for both without a shape. With one, the count of rows decides. Where the headerless reading isn't ordinary, as with bare commas, with only floats below, or with a `2.0` or `2.50` whose format would have given the first row points too, the file is refused.
