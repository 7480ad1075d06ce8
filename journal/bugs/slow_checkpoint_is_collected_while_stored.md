# A slow checkpoint was collected while it was stored

Found by an independent tester (a model). Scripts: `slow_checkpoint_is_collected_while_stored`, `slow_result_loses_its_small_outputs`.

**How it showed.** With no fault, 640 MiB over 32 Mbit/s were listed as a durable checkpoint, and couldn't be read.

**Cause.** Chunks have a minute's grace, and become roots only when the whole blob is stored. `Client::put` stored the missing ones again once, while the others expired.
Run details and stored plans had the same minute. A worker's outputs and saved values had an hour, each for itself, though they are recorded together.

**Fix.** `Client::put_all`, which all of these use, renews the chunks that it has written every 10 s. It returns only after a round of at most 30 s in which each chunk was written or found,
so a pause or a failed renewal can't leave a hole. After five rounds that are too slow, it fails as `unavailable`.

**Test.** `LongPut.KeepsItsFirstChunksFromCollection` and `LongPut.StoresAgainWhatWasCollectedAllTheSame`.

**Cost.** A thread for each put of several chunks, and a request to each node every 10 s. The store's protocol is the same.
