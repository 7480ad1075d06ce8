# Cleaning up published a store again

- **Found by** an independent tester (a model). Scripts: moved_store_comes_back_as_zeros.py, deleted_store_blocks_the_next_run.py.
- **Showed as** a Zarr output on S3 that came back with no chunks, or as a lone `.zattrs`, after its user had moved or deleted it just after `wait()`.
- **Cause.** `ZarrDrafts::discard` guessed from the user's path whether a publication was half done, also for a run that had succeeded.
- **Fix.** Discarding doesn't look at the output's name. Only a run that has ended without success finishes a store, and only one that holds its claim. A publisher is stopped when its run ends, and a cancel first waits up to 5 s for it. One that finds its uploads gone gives an empty name back.
- **Test.** `test_cleaning_up_after_a_success_leaves_the_name_alone` and `test_a_cancel_lets_a_store_that_is_appearing_finish_first`.
- **Cost.** A cancel during publication takes up to 5 s, and the run may succeed.
- **Left.** A run that ends while its storage is down finishes a begun store after its end, since removing chunks could leave an array with holes.
