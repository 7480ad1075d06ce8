# After an election, a run's page could stay without its loops

- **Found by** CI, where `test_the_page_rides_out_hung_coordinators` failed once.
- **How it showed.** The run went on, but its table of loops had no rows for a minute.
- **Cause.** The page reads the partition and the report again only when the status changes. A new scheduler gives empty ones while it adopts the attempt, so if that fell between two equal statuses, the page kept them.
  CI left no log, so this cause is inferred: an empty answer gives the same failure every time.
- **Fix.** It also reads them again while they have fewer workers than the status.
- **Test.** `test_an_empty_answer_from_a_scheduler_that_adopts_the_run_is_not_kept`.
- **Cost.** None.
