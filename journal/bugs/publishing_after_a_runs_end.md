# A store was published after its run had ended

- **Found by** an independent tester (a model). Test: `test_a_run_that_ends_in_an_outage_writes_nothing_afterwards`, as it was called.
- **Showed as** a failed or cancelled run's Zarr store that appeared on S3 once the outage was over.
- **Cause.** A half-made store was finished, since removing it could race with a slow publisher.
- **Fix.** `ZarrDrafts::withdraw` first aborts every upload, so that no publisher can add anything, and then removes the chunks that bear its claim. A late removal could hit the next store of that name. So removals are signed for 45 s, and a notice beside the path holds publishers off until all are answered or void. In a folder, a publisher whose caller has left doesn't give the name.
- **Test.** `test_a_half_made_store_is_removed_once_the_storage_is_back` and `test_a_removal_that_is_held_up_hits_no_later_store`. The first, and `test_a_store_that_is_cancelled_as_it_is_published_has_no_holes`, demanded the late store before, and now demand an empty path.
- **Cost.** One more listing for each store. After an unanswered removal the next store of that name waits for up to a minute, and a notice may stay.
- **Still open.** A call that the storage already holds can't be recalled: a `link` on a hung mount, a completion that arrives before the abort, or a `.zattrs` that arrives over a minute late. Only a run that never ends in an outage could avoid that.
