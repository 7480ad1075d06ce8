# An outage of S3 stalled runs that didn't use it

- **Found by** an independent tester (a model). Script: s3_outage_stalls_other_users_runs.py.
- **Showed as** a tiny run that couldn't publish for minutes, after another user had cancelled 400 runs.
- **Cause.** All publishing and sweeping shared one queue with 64 threads, and all repeats of sweeps shared two places.
- **Fix.** Both go by `TendOutputs::queue`: the user, and her buckets and listed folders. Publishing and sweeping have separate queues.
- **Test.** `test_sweeping_in_an_outage_holds_up_no_folder`.
- **Cost.** The scheduler may have 48 threads for each such queue, and 2,048 in all.
