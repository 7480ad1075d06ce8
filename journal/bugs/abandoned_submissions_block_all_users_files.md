# Errands outlived their callers

- **Found by** an independent tester (a model). Script: abandoned_submissions_block_all_users_files.py.
- **Showed as** no user's files working for many minutes, after four slow submissions were interrupted.
- **Cause.** Nothing ended an errand.
- **Fix.** It ends when its connection closes, which the coordinator does as soon as it has an answer or no caller.
- **Test.** `ErrandRound.AnErrandEndsWhenItsCallerLeaves`.
- **Cost.** None. A submission is still kept for 30 s after its client's last try.
