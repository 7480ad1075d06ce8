# Reads of large chunks passed a machine's memory

Scripts: reading_one_value_exhausts_a_workers_machine, large_chunks_pass_memory_bound.

- **Found by** independent testers (models).
- **Showed as** gigabytes on a machine that was allowed 812 MiB, when eight threads read single values from chunks of 256 MiB. Loading such a file did the same.
- **Cause.** Every errand and every loading worker unpacked a whole chunk in a parser of its own. Nothing counted that.
- **Fix.** A parser states what it holds, and `Reader::read` takes that from one budget for the machine's workers (`worker/reading_budget.h`): the manual's allowances, and the memory that no run has. Reads go in the order of asking, and small ones have a reserve. Cached inputs give way. A read that the machine can't hold is refused with the sizes. A Zarr chunk's file that is far longer than the chunk isn't read at all.
- **Options.** A budget for each worker would have refused Dask's usual 128 MiB on small workers. File locks would have let a paused worker or a hung mount keep the machine's memory, so bookings lapse after 5 s unless they are renewed. Unpacking as a stream needs no budget, but HDF5 and LZ4 can't, and other tiles would break stored pins.
- **Tests.** `tests/cluster/test_workers_memory.py` and `TwoWorkersRead`. The scripts now peak at 477 of 812 MiB, and 1,177 of 2,512.
- **Cost.** Large chunks are unpacked fewer at a time. A small or full machine refuses chunks for which it used to pass its bound.
- **Limits.** A run that starts during a read may get memory which that read still has, until its chunk is done. A lapsed booking's pages stay until its process wakes or ends. A file's metadata is bounded only by the parser's own 512 MiB.
