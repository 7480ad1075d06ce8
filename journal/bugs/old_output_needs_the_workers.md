# An output of 0.4.0 needed the workers

- **Found by** an independent tester (a model), who tried to break an earlier fix. Script: old_output_needs_the_workers.py.
- **Showed as** `NotFound`, or a wait of 25 s, for a file on the client's own mount.
- **Cause.** Having no checksums, it was read through the cluster.
- **Fix.** It is read here if the cluster has no worker, or doesn't find it.
- **Test.** `test_an_output_without_checksums_needs_no_worker_to_see_it`.
- **Cost.** In that case a file of the client's own can still pass for such an output, as in 0.4.0.
