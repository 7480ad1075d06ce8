# A late write brought back a store of zeros

- **Found by** an independent tester (a model). Scripts: late_put_brings_back_a_store_of_zeros.py, cancel_leaves_a_claim_on_the_path.py.
- **Showed as** a lone `.zarray` where a moved output had been, after a gateway had answered 504 and then carried the write out. A slow `.zattrs` likewise outlasted a cancel.
- **Cause.** Both were plain `PUT`s, which nothing can recall.
- **Fix.** `.zarray` is an upload, of which an attempt has one, listed in its draft. It ends once. While `.zattrs` is on its way the draft says so, and the store counts as begun, so it is finished. A very late repeat of that write can still leave a lone `.zattrs`, which is no array, but takes the path.
- **Test.** `test_a_write_that_arrives_late_brings_nothing_back`.
- **Cost.** About 12 more small requests for each store.
- **Failed attempt.** Looking at the draft just before each try stopped a paused publisher, but no request that was on its way. An upload for `.zattrs` too would close that gap. It was built, and undone, since half_made_store_stays_on_s3.py takes the first upload that ends for a chunk.
