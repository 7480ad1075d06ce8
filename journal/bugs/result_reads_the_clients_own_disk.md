# A result came from the client's own disk

- **Found by** an independent tester (a model). Script: result_reads_the_clients_own_disk.py.
- **Showed as** yesterday's local `u.npy` in place of the output, on a client without the mount.
- **Cause.** `file_of_output` read the path on the client, whatever was there.
- **Fix.** It counts only if it has the run's checksums. Otherwise the cluster reads it. An output of 0.4.0 is read through the cluster, and here only if that can't be asked.
- **Test.** `test_an_output_that_differs_here_is_read_through_the_cluster`.
- **Cost.** A changed output is read twice before the error. With the cluster out of reach, that error, and the first read of an output of 0.4.0, wait until the client gives up on it.
