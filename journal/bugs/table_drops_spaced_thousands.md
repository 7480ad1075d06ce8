# Spaces between thousands made an index

- **Found by** an independent tester (a model). Script: table_drops_spaced_thousands.py. The same report has `NA,NA` above `1,2`.
- **Showed as** zeros for `1 000`, `2 000`, and as a column `NA,NA` with the value 1.2.
- **Cause.** A first column that counts up passed for R's index. With no delimiter, `NA,NA` is one word.
- **Fix.** Three doubts, each of which names its option: an unmarked index, if all rows start like `1 250`; any row like `1 050`, if spaces are only guessed to be the delimiter; and a header that commas or spaces would cut into values.
- **Tests.** New cases of `test_no_cell_is_lost_or_gained` and `test_an_option_settles_an_array`.
- **Cost.** R's unquoted tables whose first column has only three-digit numbers need `index=1`.
- **What the bytes can't tell.** For each of the six forms in [the design](../tables-by-agreement.md), an empty last cell of one column, and one name above two indexes, `tests/python/twin_tables.py` has two writers that give the same bytes for different numbers. Any reader misreads one, or refuses the ordinary one that the manual promises to read. Four were [mended later](table_guess_wins_over_a_rival.md).
