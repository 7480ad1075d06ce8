# Workers of two accounts failed outputs

- **Found by** an independent tester (a model). Script: workers_of_two_accounts_fail_outputs.py.
- **Showed as** "parts of it are missing", at a run's end.
- **Cause.** Drafts had the mode 0700.
- **Fix.** They take their folder's mode, which also lets users delete them.
- **Test.** None of its own: only the script has two accounts.
- **Cost.** None.
