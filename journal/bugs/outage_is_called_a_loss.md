# An outage of the site's store was called a loss

- **Found by** an independent tester (a model). Scripts: throttled_bucket_is_called_lost.py, outage_turns_a_search_into_a_loss.py.
- **Showed as** "no copy left" for an object that a bucket throttled, and `NotFound` for a chunk without pointers while the folder was away. The latter could have a durable checkpoint given up.
- **Cause.** Repair listed an unreadable object among the lost, and a search that failed answered "none".
- **Fix.** Such a search fails as `unavailable`. Repair lists those objects apart, and `health` and `await-repair` say that the store fails to give them.
- **Rejected.** Telling throttling from damage by the status. A server may answer 5xx for a damaged object too, whose owner must still be named.
- **Tests.** `test_a_throttled_object_is_named_and_not_called_lost`, `SiteStore.AChunkWithoutPointersIsNotLostWhileTheFolderIsAway`, `test_a_chunk_without_pointers_is_not_called_lost_while_the_folder_is_away`.
- **Cost.** A large chunk that is really lost is only called so once every node reaches the site's store.
