# An array that was shorter than its chunks was called damaged

- **Found by** an independent tester (a model), with short_zarr_with_long_chunks_is_called_damaged.
- **Showed as** "parsing it takes too much memory" for three days of a store with a chunk for each year.
- **Cause.** The parser's memory and time went by the tile, which ends with the array. A chunk is unpacked whole, in HDF5 too.
- **Fix.** Each format states what it holds, and the limits go by that and by whole chunks. One of over 1 GiB gets the usual refusal.
- **Test.** `tests/python/test_sparing_reads.py`, for both formats.
- **Cost.** None.
