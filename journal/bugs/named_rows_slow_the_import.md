# A global list of named tuples slows an import

- **Found by** an independent tester (a model).
- **Showed as** 9.5 s of CPU in `from_jax` for 100,000 rows of `itertuples()`. Release 0.2.0 took 0.2 s.
- **Cause.** The quick ways in `_is_table` and `_settings` take only plain tuples.
- **Still open,** with no fix tried: a named tuple's class may hold code that counts. See `test_an_import_searches_named_rows_for_code`.
