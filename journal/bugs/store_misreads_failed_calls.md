# The store misread failed system calls

- **Found by** an independent tester (a model), at first by reading. Scripts: failed_stat_erases_upload.py, failed_stat_deletes_stored_data.py.
- **Showed**, once errors were injected, in three ways. After a failed `stat`, a failed write removed the good copy. After a failed `stat`, a checkpoint's release erased a result's chunk.
  After a failed sync of the directory and a failed `unlink`, the next put acknowledged the file without any sync.
- **Cause.** Any failure of `stat` meant "absent", and any file that read well counted as durable.
- **Fix.** Only the system's word that there is no file makes a chunk new. A file that a failed write may have left counts as missing until a write succeeds.
- **Not at fault.** A failed `write`, or a failed `fsync` of the file or directory alone, was already refused and left nothing.
- **Tests.** `FaultyDisk.*`, which replaces `stat`, `write`, `fsync` and `unlink` in the test program.
- **Cost.** Three more calls of `stat` for each put.
