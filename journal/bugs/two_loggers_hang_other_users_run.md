# Two runs that log held up another user's run for as long as they lasted

Found by an independent tester (a model). Scripts: `two_loggers_hang_other_users_run`.

**How it showed.** Two runs each logged in a loop whose values waited for an earlier loop. Another user's run with one logged value of 8 MiB never ended.

**Cause.** Two runs at a time may send while they have over 4 MiB unsaved, and a run kept its turn while it sent full batches, even if the scheduler dropped them all.

**Fix.** A turn ends after 2 s, unless a large value is coming in piece by piece or the store is behind.

**Test.** `LogTurns.EndThoughValuesWaitForAnEarlierLoop`.

**Cost.** Any number of such runs can now each hold up to the log's limit in the scheduler's memory. Before, only runs that logged slowly could.
