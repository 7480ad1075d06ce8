# Moving bytes count as silence

- **Found by** an independent tester (a model). Scripts: busy_link_times_out_the_store.py, large_plan_silences_the_scheduler.py, logs_silence_their_workers.py, large_value_silences_its_worker.py, upload_fails_on_buffered_link.py, upload_fails_on_promised_link.py.
- **Shows as** attempts that are lost with no fault, until the run fails: with 256 MiB of outputs or 32 large plans at 100 Mbit/s, 32 large logs at 20 Mbit/s, or a value of 1 GiB on a busy core. Uploads at 20 Mbit/s to three coordinators end in `Unavailable`.
- **Cause.** Only whole messages count as signs of life, and a call's deadline is fixed when it is made, however well its bytes move. `Switchboard::send` copies a whole packet under the lock that heartbeats need.
- **Open: not tried yet.**
- **Tests,** expected to fail: `test_busy_link_times_out_the_store`, `test_large_plan_silences_the_scheduler`, `test_logs_silence_their_workers`, `test_large_value_silences_its_worker`, `test_upload_fails_on_buffered_link`, `test_upload_fails_on_promised_link`, in `tests/known_issues/test_busy_links.py`.
