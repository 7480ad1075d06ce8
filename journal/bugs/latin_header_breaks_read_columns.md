# A Latin-1 header broke `read_columns`

- **Found by** an engineer (a model), while fuzzing tables. No script.
- **Showed as** a bare `UnicodeDecodeError` for a column such as `°C`, though the manual allows such headers.
- **Cause.** The binding took every name for UTF-8.
- **Fix.** Other bytes become escapes, so no encoding is guessed and such names stay apart.
- **Test.** `test_a_name_that_is_not_utf8_keeps_its_bytes_as_escapes`.
