# More guesses of the table reader, and two needless refusals

**Found by** an independent tester (a model). Scripts: `labelled_column_keeps_only_decimals`, `table_is_read_on_a_guess` and `right_in_020_now_refused`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Lines such as `a 12,74` fed a run 74 | The comma won as the delimiter, and `a 12` was a label | They are refused, unless a header has commas too |
| The input `T` got the column `t` | Case was ignored | One letter keeps its case, except the coordinates `x`, `y` and `z` |
| pandas' header `0,1,2` above integers was a row | Only floats below it made it doubtful | It needs a shape, except as below |
| With spaces, pandas' unnamed index of floats was data | The header passed for a title | An indented header with one name too few needs a shape |
| `#N=6` or `#EOF` in a single column was a missing value (a regression) | Any capitals passed for a spreadsheet's error | Those have no `=`, `:` or digit but 0, and aren't `#EOF` or `#END` |
| A dense file for a sparse input was refused as COO (a regression) | It had the default format | It counts as CSR |

**Tests.** Cases in `tests/python/test_files.py`, with `test_one_letter_keeps_its_case` and `test_a_dense_file_counts_as_compressed_rows`.

An independent tester (a model) found two gaps with `pandas_tables_gain_a_row_or_column`. `to_string` indents the rows whose index isn't negative, so any row that isn't indented now counts. And any comment made `0,1,2` a row again.

**Still open.** That header stays a row in a single column, between spaces, between tabs beside a comment, and beside a comment that may name the columns, since lists of indices and edges ordinarily start so (`test_header_of_an_unnamed_series_of_integers_passes_for_a_value`, expected to fail).
No reader can mend it: `pd.Series([7, 4]).to_csv(index=False)` and `np.savetxt` of `[0, 7, 4]` with `%d` write the same bytes. Refusing those would refuse every `indptr` and most lists of indices, which are read right today.

**Not changed.** The entries of a DIA matrix's transpose, or of its sum with a CSC matrix, stay refused, since SciPy's releases order them differently. The message now says when to call `tocsr()`.
