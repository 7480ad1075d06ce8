# A Matrix Market file with a comment on top was read as a table

- **Found by** an independent tester (a model).
- **Showed as** an array of the size line and the entries' triplets, if the file's name didn't end in `.mtx`.
- **Cause.** Only the first line was searched for the banner, and a table may have `%` comments.
- **Fix.** A banner among the leading comments is refused, as SciPy does.
- **Test.** `test_a_file_that_is_not_read_is_named_with_what_to_do`, in `tests/python/test_matrix_files.py`.
