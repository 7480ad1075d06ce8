# A cut log was read with no warning

- **Found by** an independent tester (a model). Script: full_log_read_without_warning.py.
- **Showed as** no warning from `run.logs()` or `loomsplit logs` while the run went on, or while its last checkpoint was being stored.
- **Cause.** Clients look at the last page, and an empty page was made without reading the log.
- **Fix.** The log is read for every caller who doesn't wait. One who waits goes on to the complete page, which always said so.
- **Test.** `test_a_log_that_was_cut_short_says_so_while_its_run_goes_on`.
- **Cost.** Such a call reads the run's detail once more, and so needs the store even if there is nothing new.
