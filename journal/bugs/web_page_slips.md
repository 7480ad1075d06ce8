# The web page drops a click, and misreports numbers, counts and searches

- **Found by** an independent tester (a model), in Chromium, with no script.
- **Shows as** four kinds of slip:
  - A confirmed Cancel is dropped without a word if one leaves the page within its round trips.
  - `-0.0` shows as `0`, and `-1-0j` as `-1+0j`. A plot's latest value shows 123465 as 123500, and a complex value's magnitude with no word of that.
  - After a resume, skipped loops of a row show 0 iterations, out of order. A cancelled run's counts are too low, with no mark. Just after a restart, a run "hasn't started".
  - Search misses `dt=1.0`, `tol=1e-5`, `flag=True`, and an error copied from the page. The key `2027/01/07` is shown as a sweep's case. A failed download of `y` says `Y`.
- **Cause.** Leaving a view aborts its requests, changes included. JavaScript prints `-0` as `0`, and the latest value is rounded to four digits. The report has only the last attempt's counters. Search compares text with the server's spelling, and `sentence` capitalises whatever comes first.
- **Fix.** A change outlives its view, says so if it then fails, and the browser asks before it leaves the page meanwhile. Outputs, latest values and readings of one line are printed exactly, and a complex plot says "Magnitudes".
  Errors and keys are shown as they are, so the list has no column for a sweep's case. Search compares inputs by value.
  The counts are [the report's](counts_are_wrong_after_resume.md), a row's loops are listed in the program's order, and a run that has had an attempt is never said not to have started.
- **Tests.** `test_a_confirmed_cancel_outlives_its_view`, `test_values_are_shown_exactly` and `test_a_search_finds_values_however_they_are_spelled_and_errors_as_they_are_shown`, in Chromium. So are `test_the_skipped_loops_of_a_row_keep_their_counts_and_their_order` and `test_loops_counts_hold_for_failed_and_resumed_runs`, which had been loosened (1afac0d), and now wants the report's very counts.
- **One more,** from another independent tester (a model): a name that was logged as a flag and then as a number had one plot, which showed 7.5 as `true`. Each dtype now has its own (`test_a_name_that_is_logged_in_two_dtypes_has_two_plots`).
