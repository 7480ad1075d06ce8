# One read or upload mixed two versions of a file

- **Found by** an independent tester (a model). Scripts: read_mixes_two_versions.py, upload_mixes_two_versions.py.
- **Showed as** an array that never existed, from a file of over 32 MiB that was replaced atomically. Two datasets of one file in `run_local` or `run --local` could differ likewise.
- **Cause.** Each part opened the path anew.
- **Fix.** A read of several parts first takes a stamp of each, which stands for the versions of its files, and then reads each only under its stamp. A file's version now includes its real name, since a link can be turned between two files of one tick.
- **Test.** `test_a_file_that_is_replaced_between_any_two_calls_gives_no_mix` and `test_a_link_that_is_turned_during_an_upload_gives_no_mix`.
- **Cost.** One more request for a single file. For Zarr, one more for each part, which looks at each chunk.
- **Rejected.** Comparing versions before and after misses an object that is replaced and put back, since it gets its ETag again.
