# The last testers' finds in tables and imports (mostly open)

**Found by** independent testers (models), in the last fixes for both. Each open one has a line in the README and a test that is expected to fail.

| Script | Showed as, and cause | State |
| --- | --- | --- |
| `title_with_comma_and_padded_rows` | A title with a comma passed for a header that lacks an index, if the rows had spaces after their commas. A column was dropped. | Refused now: `test_a_title_with_a_comma_makes_no_column_an_index`. A title with no space after its comma has the bytes of such a header, and is still read as one. |
| `indented_float_index_feeds_x` | The rule that reads Fortran's padded fields also passes an indented frame with a float index and an empty last column. 0.2.0 is wrong too. | Open. Undoing the rule would refuse far more ordinary files. |
| `csv_with_a_last_label_gives_its_number`, `flush_name_with_a_space_gives_the_index`, `title_hides_a_commented_header` | An input got another column, as in 0.2.0. Spaces won as the delimiter, or a title hid the header. | Open, with no fix tried. Each of three rounds of new rules had brought new cases, and no tester could have tried a fourth. |
| `closed_data_file_fails_the_run` | A closed file has no items, so the static check counts it as changed. 0.2.0 ran it. | Open, with no fix tried. |
| `raw_ini_entry_is_missed` | An entry that raises is left out of the check. | Open, with no fix tried. |
| `sparse_loop_over_a_frame_refused`, `dot_after_a_loop_refused` | Only a run can tell whether the loop took a step, and so whether pandas' defaults apply. | Refused, where earlier builds were right or wrong by luck. |
