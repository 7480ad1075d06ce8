# `health` is ok though the store is full

- **Found by** an independent tester (a model). Script: health_ok_with_full_store.py.
- **Shows as** 200, with the usual warning of short room, while two of three disks are so full that every submission is refused.
- **Cause.** Only silent and read-only nodes counted as taking no writes.
- **Fix.** A node's mark says when not even a small chunk fits, and `health` is then 503. Its kind is `refused`, for two reasons: clients ask `health` before they first submit, and mustn't take it for an outage; and `loomsplit up` must still start, so that its owner can delete.
- **A regression.** At first a new client gave up at that answer, even for a key's retry, which needs no room. Another tester (a model) found it, with full_store_refuses_a_keys_retry.py. The client now goes on to submit.
- **Test.** `test_on_a_full_disk[health_says_so_and_it_starts_again]`.
