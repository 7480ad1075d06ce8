# A worker's folder can read any chunk whose hash it knows (open)

- **Found by** an independent tester (a model), by reading. It has no script.
- **Shows as** follows from `is_for_any_member`: a storage node serves reads to any member. A worker can't list chunks, so it needs the hash: from a run that it was once given, or by guessing the contents.
- **A fix** would have the scheduler sign, for each attempt, the chunks that it may read, and the nodes check that. Nodes and coordinators need a key that workers lack, which today's folders don't have.
  Workers that share a machine with a node also read its files directly. It was not tried.
- **Test,** expected to fail: `test_worker_folder_reads_any_known_chunk`, in `tests/known_issues/test_access.py`. It reads an upload with the folder of a machine that never joined.
