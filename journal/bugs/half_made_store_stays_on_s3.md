# A half-made store stayed on S3

- **Found by** an independent tester (a model). Script: half_made_store_stays_on_s3.py.
- **Showed as** some chunks at an output's path for good, after its run had ended during an outage.
- **Cause.** Discarding was tried once, and not at all if the run's detail wasn't loaded. A failure on S3 also skipped the folders.
- **Fix.** The run's record says that it has drafts. `DraftSweeper` finishes and discards each output's in turn until that is done, also under a later scheduler.
- **Test.** `test_a_half_made_store_is_removed_once_the_storage_is_back` and `test_a_bucket_that_fails_keeps_no_draft_in_a_folder`.
- **Later,** such a store is removed, not finished: see [publishing_after_a_runs_end.md](publishing_after_a_runs_end.md).
- **Cost.** One more write of the record, which has version 6. Runs that ended under 0.4.0 owe nothing. A deleted run's debt lasts only as long as its scheduler, and storage that refuses is given up after about half an hour.
