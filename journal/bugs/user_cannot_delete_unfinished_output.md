# A user couldn't delete an unfinished output

- **Found by** an independent tester (a model). Script: user_cannot_delete_unfinished_output.py.
- **Showed as** a draft in her own folder that only the cluster's account could remove.
- **Cause.** Drafts had mode 0700, and discarding was tried once.
- **Fix.** A draft takes its folder's permissions, and discarding is repeated.
- **Test.** `OutputTest.ADraftHasItsFoldersPermissions`.
- **Cost.** Those who can change an output can change its draft too.
