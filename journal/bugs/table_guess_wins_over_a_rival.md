# A guess about a table won over a rival reading

- **Showed as** an index read as data below a header that passed for a title, an empty last column that vanished, and 7.5 for the index 7 and the value 5.
- **Cause.** The grammar left out the rival of a title, of a spare delimiter and of decimal commas where it seemed unlikely, so nothing disagreed.
- **Fix.** `add_rival_of_title` lists it, and `doubt_of_size` doubts a last delimiter that no header explains. [The design](../tables-by-agreement.md#guesses-that-compete) has the cost, and what no reader can tell.
- **Tests.** `test_a_table_with_the_bytes_of_another_is_not_misread`, `test_a_name_above_pairs_is_read_where_they_are_no_index_and_integers`, and cases of `test_an_option_settles_an_array`.
