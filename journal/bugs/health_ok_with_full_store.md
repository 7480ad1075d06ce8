# `health` is ok though the store is full

- **Found by** an independent tester (a model). Script: health_ok_with_full_store.py.
- **Shows as** 200, with the usual warning of short room, while two of three disks are so full that every submission is refused.
- **Cause.** Only silent and read-only nodes counted as taking no writes.
- **Fix.** A node's mark says when not even a small chunk fits, and `health` is then 503. Its kind is `refused`, for two reasons: clients ask `health` before they first submit, and must still get `Refused` at once; and `loomsplit up` must still start, so that its owner can delete.
- **Test.** `test_on_a_full_disk[health_says_so_and_it_starts_again]`.
