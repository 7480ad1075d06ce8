# A failed lock was ignored

- **Found by** a model that read the code against the sources of NFS and BeeGFS. It has no script.
- **Showed as** nothing yet. By Linux's source, NFS widens an unlocked write to whole pages, over another machine's values.
- **Cause.** `write_at` dropped the result of `fcntl`.
- **Fix.** Without the lock it writes with `O_DSYNC`, which NFS never widens. Failing would shut out file systems that have no locks, and need none.
- **Test.** `OutputTest.AWriteThatGetsNoLockIsSynchronous`. It wasn't run on NFS.
- **Cost.** Slower writes where locks fail.
