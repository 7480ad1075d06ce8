# An upload was acknowledged on a damaged copy

- **Found by** an independent tester (a model). Script: reupload_keeps_damaged_copy.py.
- **Showed as** an upload that couldn't be read just after it was acknowledged. A submission's inputs had the same fault.
- **Cause.** A node confirmed a copy by its name and size, so the client never sent the good bytes.
- **Fix.** `LocalStore::keep` hashes the file, on any number of nodes, unless this process has checked that version of it and it has been used each hour since.
- **Turned down.** Hashing always: 16 GiB of inputs would outlast the client's patience at each submission. So one request hashes for half a second. The rest counts as missing for a caller who has the bytes.
  For an earlier upload or output that a run names, it counts as held, since nobody could send it again.
- **Tests.** `FaultyDisk.ADamagedCopyIsNotConfirmed`, `FaultyDisk.ACopyThatThereWasNoTimeToCheckIsAskedForFromWhoeverHasIt`.
- **Cost.** After most nodes have restarted, an input of more than a few hundred MiB is partly sent again. A node keeps some 60 bytes for each chunk that was used in the last hour.
  Rot in a chunk that is in steady use is found by the next read or scrub, as is rot just after an acknowledgement.
- **The fix refused uploads for quota** after a node's restart, since what had to be sent again was charged as new (`store_restart_refuses_stored_input`, by a second tester). Only chunks that the user has never sent are charged now: `test_an_array_that_must_be_sent_again_counts_once`. Plain HTTP callers may still get a second 409 then.
