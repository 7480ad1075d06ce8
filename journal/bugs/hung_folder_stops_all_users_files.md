# One user's hung folder stopped everyone's files

- **Found by** an independent tester (a model). Scripts: hung_folder_stops_all_users_files.py, s3_outage_stalls_users_of_folders.py.
- **Showed as** submissions and publications in sound folders that waited for as long as another user's mount hung, or S3 was down.
- **Cause.** A worker had four threads for all errands, which called the storage themselves. A slow errand was repeated on every worker.
- **Fix.** Each user has a queue for each storage (`ErrandTurns`), and calls to a file system go through a lane. See [lanes.md](../lanes.md).
- **Test.** `tests/faults/test_hung_files.py`, `Turns.*` and `LaneTest.*`.
- **Cost.** A thread is started for each file that a worker opens. A worker may do 64 errands at once, not 4.
