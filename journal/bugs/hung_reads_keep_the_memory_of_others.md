# Hung reads kept the memory that others' reads needed

- **Found by** an independent tester (a model), in the fixes for hung storage and for readers' memory. Script: hung_reads_keep_the_memory_of_others.py.
- **Showed as** a read of large chunks on a sound mount that waited for as long as another user's mount hung.
- **Cause.** A reader renewed its grant whenever it checked for its caller, whether or not it had moved.
- **Fix.** After 3 s without progress it gives the grant up. At the next sign of life its parser is stopped until it has a new one.
- **Test.** `Reader.ASilentReadLetsOthersHaveItsMemoryAndThenAsksAgain`.
- **Cost.** What a silent read has touched already is not counted while it is silent.
