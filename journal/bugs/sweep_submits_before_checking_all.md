# A sweep submits before it has checked all cases

- **Found by** an independent tester (a model). Script: sweep_submits_before_checking_all.py.
- **Shows as** 100 started runs, for a sweep of 150 cases whose last names an upload that is gone.
- **Cause.** `post_sweep` sends 100 cases at a time, and only the cluster looks at uploads.
- **Fix.** A sweep of several requests first lists the user's uploads. Cases that name one that is gone are sent first, and can start nothing: either [their key has a run](key_retry_fails_once_input_is_deleted.md), or the sweep ends there.
  Refusing them in the client was the first plan, but would have broken a key's retry.
- **Costs** one request, for a sweep of over 100 cases with uploads of their own.
- **Tests.** `test_an_upload_that_is_gone_stops_a_long_sweep_before_any_run`. `test_a_case_that_only_the_cluster_finds_bad_does_not_hide_the_runs_before_it` relied on this bug for its trigger, and now deletes the upload between two requests.
