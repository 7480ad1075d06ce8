# A shelf started a thread for each call

- **Found by** reading. It never showed in a run.
- **Would show as** up to 4,096 threads and their buffers on one worker, when a wide run restores a large value that only that worker holds. If a thread couldn't be made, the reader lost that holder.
- **Cause.** A call that waited for a thread would have taken the server for silent, so none was made to wait.
- **Fix.** 128 calls have threads, and the others take turns. Each that waits is told so four times a second. If no call moves a byte for 2 s, those that stand still give up their threads.
- **Test.** `BulkCalls.TakeTurnsForAFewThreadsWithoutSeemingSilent`.
