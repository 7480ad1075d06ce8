# A fresh output was "no such file"

Scripts: fresh_output_is_no_such_file_on_fuse, outage_says_the_output_is_gone.

- **Found by** an independent tester (a model).
- **Showed as** `NotFound` for a whole output: just after its run on a FUSE mount, and in any outage on a client without the mount.
- **Cause.** Publishing changes the file's ctime, and the mount's cache learnt of that during the read, which looked like a change. The client then raised its own lack of the file in place of the cluster's error.
- **Fix.** A version is taken after `statx` has made the mount ask its server. A `NotFound` gives way to the other reader's error.
- **Test.** `test_a_client_without_the_mount_gets_the_clusters_error`. The cache's half was shown only with the tester's script: 10 of 10 reads failed, and now none.
- **Cost.** One more request for each file that is opened on a network mount.
