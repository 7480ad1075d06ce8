# A run whose object couldn't be read used up its attempts

- **Found by** an independent tester (a model). Scripts: unreadable_object_uses_up_attempts.py, site_outage_holds_unrelated_run.py.
- **Showed as** a run that failed after 30 attempts while a bucket refused one object. Conversely, a run with nothing in the site's store waited out its whole outage.
- **Cause.** A failure didn't name its storage. The scheduler asked only whether some node saw the site's label.
- **Fix.** A worker's failure names the chunk, folder or server. `StorageWatch` then tries just that every 2 s: a chunk through the storage nodes, and a user's storage from each machine. The run waits without a strike, and holds no room. It avoids the machines that fail, and gives up after an hour. The scheduler no longer hears of the label.
- **Rejected.** Further attempts as the probe. They take workers from others, and one that fails at its output computes for long first.
- **Tests.** `StorageOutage.*`, `test_a_run_waits_for_an_unreadable_object_at_no_cost_in_attempts`.
- **A mistake in the fix,** said another tester (a model). Script: one_users_bad_folder_answers_for_another.py. A worker gave one try's verdict to all who asked about that mount. Now each run's own path is tried, in one queue for each user. Test: `StorageTrials.*`.
- **Cost.** A run that needs the memory of a machine without the storage makes one more attempt to learn that. If a probe passes where attempts fail, they repeat, up to a minute apart, for the hour.
- **Left.** A new scheduler starts the hour again. The simulator has neither a site's store nor users' storage that fails, so only unit and cluster tests reach those waits.
