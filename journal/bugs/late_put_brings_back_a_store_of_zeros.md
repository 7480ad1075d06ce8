# A late write brought back a store of zeros

- **Found by** an independent tester (a model). Scripts: late_put_brings_back_a_store_of_zeros.py, cancel_leaves_a_claim_on_the_path.py.
- **Showed as** a lone `.zarray` where a moved output had been, after a gateway had answered 504 and then carried the write out. A slow `.zattrs` likewise outlasted a cancel.
- **Cause.** Both were plain `PUT`s, which nothing can recall.
- **Fix.** Each is an upload, of which an attempt has one, listed in its draft. It ends once. A run that ends without success aborts that of `.zattrs` before it looks whether it has the name.
- **Test.** `test_a_write_that_arrives_late_brings_nothing_back`.
- **Cost.** About 20 more small requests for each store.
- **Failed attempt.** Looking at the draft just before each try stopped a paused publisher, but no request that was on its way.
